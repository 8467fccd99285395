"""What the command line's words become."""

import json
import sys

import pytest

ECHO = [sys.executable, "-c", "import json, sys; print(json.dumps(sys.argv[1:]))"]
ONE_RANK = '[[set]]\nname = "all"\nranks = "0"\n'
WORDS = ["[1,2,3]", "[]", "[a]", "{}", "", " ", "--", "++", "%%", "status", "--json", "--help",
         "-n", "010", '"quoted"', "a,b", "$HOME", ":", "two\nlines"]


@pytest.mark.parametrize("separator", [["--"], []])
def test_a_program_gets_its_arguments_as_they_were_given(make_cluster, separator):
    cluster = make_cluster()
    done = cluster.pset("run", "--nodes", 1, "--layout", cluster.layout(ONE_RANK), *separator,
                        *ECHO, *WORDS)
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout.splitlines()[0]) == WORDS


def test_numbers_are_decimal(make_cluster):
    assert make_cluster().json("up", "--nodes", "010")["nodes"] == 10
    refused = make_cluster().pset("up", "--nodes", "0x3")
    assert refused.returncode == 2 and "not a whole number" in refused.stderr


@pytest.mark.parametrize("words, complaint", [
    (["publish", "create", "[a]", "none"], "[a]"),
    (["publish", "create", "x", "[1,2]"], "[1"),
    (["publish", "create", "x", "none", "[]"], '"[]"'),
    (["publish", "create", "x", "none", "++"], '"++"'),
    (["watch", "--count=1", "[a,b]"], "[a,b]"),
    (["drain", "--force", "[1,2]"], "named"),
    (["dead", "[1]"], "named")])
def test_brackets_are_not_unpacked(make_cluster, words, complaint):
    cluster = make_cluster().up(layout=None)
    command = cluster.start_pset(*words)
    assert complaint in command.stderr.readline()
    command.kill()
    assert {event["kind"] for event in cluster.json_lines("log")} <= {"begin", "election"}


def test_a_flag_keeps_its_brackets(make_cluster):
    cluster = make_cluster().up(1)
    cluster.json("end", "--reason", "[a,b]")
    assert cluster.json("wait", "--patience=0")["reason"] == "[a,b]"
