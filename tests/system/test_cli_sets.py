"""pset ls, get, watch and publish."""

import json

import pytest
from harness import PATIENCE_S, eventually


def members(job, name):
    return job.json("get", name)["members"]


def test_ls_and_get_show_the_layout(job):
    sets = job.json("ls")["sets"]
    assert [(s["name"], s["version"], s["size"]) for s in sets] == [
        ("atmosphere", 1, 2), ("coupled", 1, 6), ("ocean", 1, 4)]
    assert "members  1-4\nnodes    0-2\n" in job.pset("get", "ocean@1").stdout
    [rank] = job.json("get", "atmosphere", "--ranks", 1)["ranks"]
    assert (rank["process"], rank["node"], rank["label"], rank["contact"]) == (
        6, 2, "0:5", "contact-5")
    assert len(job.json("get", "coupled", "--long")["ranks"]) == 6


def test_every_kind_of_edit(job):
    job.json("publish", "create", "a", "4-1", "create", "b", "atmosphere/0-1,1")
    assert (members(job, "a"), members(job, "b")) == ("4-1", "5-6,1")
    job.json("publish", "union", "u", "a,b@1", "intersection", "i", "a,b", "difference", "d", "a,b")
    assert [members(job, name) for name in "uid"] == ["4-1,5-6", "1", "4-2"]
    job.json("publish", "add", "i@1", "2-3", "remove", "d", "3", "replace", "a", 0, 6)
    assert [members(job, name) for name in "ida"] == ["1-3", "4,2", "6,3-1"]
    assert job.json("publish", "delete", "d")["deleted"] == ["d"]
    assert job.json("publish", "create", "d", "spare:2")["sets"][0]["version"] == 3
    assert job.status()["spares"] == 0
    assert members(job, "d@1") == "4-2"


def test_a_stale_condition_fails_the_whole_change(job):
    job.json("publish", "create", "a", "1")
    job.json("publish", "add", "a@1", "2")
    done = job.pset("publish", "--json", "create", "b", "1", "add", "a@1", "3")
    assert (done.returncode, json.loads(done.stdout)["error"]) == (1, "conflict")
    assert (job.version("a"), job.version("b")) == (2, 0)


def test_a_published_set_can_shrink(job):
    job.json("publish", "--on-failure", "shrink", "create", "a", "1-3")
    job.ranks[1].kill()
    eventually(lambda: members(job, "a") == "1,3")


def test_watch_prints_each_version_until_the_end(job):
    watch = job.start_pset("watch", "ocean")
    assert "ocean@1 has 4 ranks" in watch.stdout.readline()
    job.ranks[2].kill()
    assert "ocean@2 has 4 ranks; changed: 2\n" in watch.stdout.readline()
    job.json("end")
    assert watch.stdout.read() == "the job has ended with status 0\n"
    assert watch.wait(PATIENCE_S) == 0


def test_mistakes_name_their_cause_and_change_nothing(job):
    epoch = job.json("ls")["epoch"]
    for words, cause in [
        ("get ocaen", 'did you mean "ocean"'),
        ("get ocaen@1", 'did you mean "ocean"'),
        ("log ocaen", 'did you mean "ocean"'),
        ("diff ocaen@1", 'did you mean "ocean"'),
        ("get ocean --ranks 4", "no rank 4"),
        ("publish create a 1,2,1", "twice"),
        ("publish create a 1,,2", "empty item"),
        ("publish create a@2 1", "without a version"),
        ("publish create a ocean/9", "nobody at rank 9"),
        ("publish add ocaen 5", 'did you mean "ocean"'),
        ("publish replace ocean 0 5-6", "exactly one"),
        ("drain 3", "nodes are 0-2"),
        ("retire nid007", "no node named"),
    ]:
        done = job.pset(*words.split())
        assert (done.returncode, done.stdout) == (2, ""), words
        assert cause in done.stderr, words
    assert job.pset("get", "ocean@9").returncode == 1
    assert job.json("ls")["epoch"] == epoch


@pytest.mark.parametrize("words, cause", [
    ("get ocean@0", "versions count from 1"),
    ("get ocean@x", "not a version"),
    ("get a/b", "may hold only"),
    ("publish craete a 1", 'did you mean "create"'),
    ("publish replace a 1", "takes 3 operands"),
    ("stauts", 'did you mean "status"'),
    ("up --nodes 0", "--nodes"),
    ("up --node-timeout 5", "--node-timeout"),
    ("up --fanout 0", "fan"),
    ("up --layout missing.toml", "missing.toml"),
    ("run -- true", "--layout"),
    ("recover", "--accept-losing-commits"),
    ("wait --patience 1s", "not a directory"),
    ("down", "not a directory of pset up"),
])
def test_bad_arguments_are_refused_before_anything_starts(make_cluster, words, cause):
    cluster = make_cluster()
    command, *rest = words.split()
    done = cluster.pset(command, "--json", *rest)
    assert done.returncode == 2
    assert cause in done.stderr and cause in json.loads(done.stdout)["message"]
    assert not cluster.dir.exists()


def test_a_wrong_layout_names_its_line(make_cluster):
    cluster = make_cluster()
    layout = cluster.layout('\ufeff[[set]]\r\nname = "a"\r\nranks = "0-3,2"\r\n')
    done = cluster.pset("up", "--layout", layout)
    assert done.returncode == 2 and "layout.toml:3: ranks: rank 2 is listed twice" in done.stderr
