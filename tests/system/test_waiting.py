"""A daemon that waits says for what."""

from by_hand import Job
from harness import eventually


def test_empty_daemons_say_what_they_wait_for_and_when_it_has_come(make_cluster):
    job = Job(make_cluster(), [1])
    job.start(1)
    job.start(2)
    eventually(lambda: "waiting for pset init, or for a listed host" in job.messages(1))
    eventually(lambda: "waiting for a listed host that runs the job" in job.messages(2))
    assert "waiting for pset init" in job.pset(1, "status").stdout
    assert "waiting to join" in job.pset(2, "status").stdout
    job.init()
    for node in (1, 2):
        eventually(lambda: "in touch with the job" in job.messages(node))


def test_a_daemon_without_a_quorum_says_so_once(make_cluster):
    job = Job(make_cluster(), [1, 2, 3]).begin()
    job.kill(2, 3)
    words = "waiting for a quorum, which takes at least 2 of the 3 daemons"
    eventually(lambda: words in job.messages(1))
    job.start(2)
    job.start(3)
    eventually(lambda: "in touch with the job" in job.messages(1).rpartition(words)[2])
    assert job.messages(1).count(words) == 1
