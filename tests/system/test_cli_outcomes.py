"""A command reports what it has itself done or seen, and not what is so a moment later."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import LAYOUT


def test_publish_prints_the_version_that_it_made(job):
    job.json("publish", "create", "io", "3")

    def replace(member):
        done = [job.pset("publish", "--json", "replace", "io", 0, member) for _ in range(60)]
        return [json.loads(one.stdout)["sets"][0]["version"] for one in done if one.returncode == 0]

    with ThreadPoolExecutor(6) as pool:
        versions = sum(pool.map(replace, range(1, 7)), [])
    assert sorted(versions) == list(range(2, job.json("get", "io")["version"] + 1))


def test_publish_can_use_what_the_same_change_creates(job):
    made = job.json("publish", "create", "a", 1, "add", "a", 2, "union", "u", "a,ocean")
    assert [(one["name"], one["version"]) for one in made["sets"]] == [("a", 1), ("u", 1)]
    job.json("publish", "create", "b", 1)
    made = job.json("publish", "delete", "b", "create", "b", 2)
    assert made["deleted"] == [] and made["sets"][0]["version"] == 2
    job.json("publish", "delete", "b")
    job.json("publish", "create", "b", "none", "union", "v", "b")


def test_a_node_can_retire_itself(make_cluster):
    cluster = make_cluster().up(7)
    for node in (6, 5, 4):
        cluster.json("retire", node, node=node)


def test_recover_does_not_take_a_recent_quorum_for_a_present_one(make_cluster):
    cluster = make_cluster().up(3, LAYOUT, "--node-timeout", "60s")
    assert not cluster.json("recover", "--accept-losing-commits", node=0)["forced"]
    for node in (1, 2):
        cluster.kill_daemon(node)
    done = cluster.pset("recover", "--accept-losing-commits", "--timeout", "1s", node=0)
    assert done.returncode != 0, done.stdout


def stopped_watch(job, *names):
    watch = job.start_pset("watch", "ocean", *names)
    assert "ocean@1" in watch.stdout.readline()
    watch.send_signal(signal.SIGSTOP)
    os.waitpid(watch.pid, os.WUNTRACED)
    return watch


def rest_of(watch):
    watch.send_signal(signal.SIGCONT)
    return watch.stdout.read().splitlines()


def test_watch_prints_the_last_versions_before_the_end(job):
    watch = stopped_watch(job, "a")
    job.json("publish", "create", "a", 1)
    job.json("end")
    assert job.json("get", "a@1")["members"] == "1"
    lines = rest_of(watch)
    assert len(lines) == 2 and "a@1" in lines[0] and "ended" in lines[1]


def test_watch_tells_of_skipped_epochs_in_which_its_set_may_have_come_and_gone(job):
    watch = stopped_watch(job, "a")
    job.json("publish", "create", "a", 1)
    job.json("publish", "delete", "a")
    for number in range(130):
        job.json("publish", "create", f"b{number}", "none")
    job.json("end")
    assert "skipped" in rest_of(watch)[0]
