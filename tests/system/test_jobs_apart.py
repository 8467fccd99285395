"""A daemon serves only its own job, whatever others have left or still run beside it."""

import signal
import subprocess
import sys

import pytest
from by_hand import Job, host
from harness import PATIENCE_S, eventually
from test_shortage import ran_in_own_network

ATTACH = [sys.executable, "-c", "import pset; pset.attach(timeout=0.5)"]
FIRST = {"SLURM_JOB_ID": "41"}
NEXT = [{"SLURM_JOB_ID": "42"}, FIRST | {"SLURM_RESTART_COUNT": "1"}, {"PBS_JOBID": "41.server"}]


@pytest.fixture
def site(make_cluster):
    return make_cluster()


def refusal_of_attach(job, node):
    process = job.start_rank(node, command=ATTACH, stderr=subprocess.PIPE)
    return process.communicate(timeout=PATIENCE_S)[1]


def test_a_running_job_leaves_alone_the_next_job_on_its_dead_node(site):
    first = Job(site, [1, 2, 3], "a").begin()
    first.kill(3)
    second = Job(site, [3, 4, 5], "b")
    second.start(3)
    eventually(lambda: "another host list" in second.messages(3))
    second.start(4)
    second.start(5)
    assert second.init().id != first.id
    assert first.status(1)["quorum"]["majority"] == 2


@pytest.mark.parametrize("variables", NEXT)
def test_the_scheduler_tells_jobs_with_one_host_list_apart(site, variables):
    first = Job(site, [1, 2, 3], "a", **FIRST).begin("--port=17000")
    first.kill(3)
    second = Job(site, [1, 2, 3], "b", **variables)
    second.start(3, "--port=17000")
    eventually(lambda: "job of another name" in second.messages(3))
    assert not second.status(3)["job"]


def test_named_jobs_share_nodes_and_a_joiner_finds_its_own(site):
    jobs = [Job(site, [1], prefix, **variables).begin()
            for prefix, variables in [("a", FIRST), ("b", NEXT[0])]]
    added = Job(site, [1], "c", SLURM_JOB_ID="43")
    added.id = jobs[1].id
    added.start(2, "--job=42.0")
    added.await_standing(2)
    added.start_rank(2)
    eventually(lambda: jobs[1].status(1)["processes"] == 1)


def test_a_daemon_that_joined_by_mistake_can_start_again_under_another_name(site):
    first = Job(site, [1, 2, 3], "a").begin()
    first.kill(3)
    second = Job(site, [1, 2, 3], "b")
    second.id = first.id
    second.start(3)
    second.await_standing(3)
    assert "another --job" in second.pset(3, "init").stderr
    second.kill(3)
    assert second.begin("--job=second").id != first.id
    first.start(3)
    first.await_standing(3)


@pytest.mark.parametrize("nodes, variables", [([1], NEXT[0]), ([1, 2], FIRST), ([1], {})])
def test_an_earlier_jobs_log_is_set_aside_and_comes_back(site, nodes, variables):
    first = Job(site, [1], **FIRST).begin()
    assert first.pset(1, "publish", "create", "ice", "none").returncode == 0
    first.kill(1)
    second = Job(site, nodes, **variables).begin()
    assert second.id != first.id and "ice" not in second.pset(1, "ls").stdout
    eventually(lambda: 'was of job "41.0"' in second.messages(1))
    second.kill(*nodes)
    first.start(1)
    first.await_standing(1)
    assert "ice" in first.pset(1, "ls").stdout


def test_a_log_without_a_note_is_known_by_its_roster(site):
    first = Job(site, [1]).begin()
    for other in [None, Job(site, [1, 2]), Job(site, [1], **FIRST)]:
        first.kill(1)
        (first.dir(1) / "_pset.job").unlink()
        if other:
            assert other.begin().id != first.id
            other.kill(*other.nodes)
        first.start(1)
        first.await_standing(1)


def test_a_damaged_note_costs_no_log(site):
    job = Job(site, [1], **FIRST).begin()
    job.kill(1)
    note = job.dir(1) / "_pset.job"
    note.write_bytes(note.read_bytes().replace(b"41.0", b"51.0"))
    job.start(1)
    job.await_standing(1)


def test_another_jobs_processes_and_commands_are_kept_from_a_daemon(site):
    first = Job(site, [1], **FIRST).begin()
    second = Job(site, [1], **NEXT[1])
    complaint = 'belongs to job "41.0", and this is job "41.1"'
    assert complaint in refusal_of_attach(second, 1)
    for command in [["end"], ["publish", "create", "ice", "none"], ["wait", "--patience=0"]]:
        assert complaint in second.pset(1, *command).stderr
    operator = Job(site, [1])
    assert operator.status(1)["processes"] == 0
    assert operator.pset(1, "end", "--status=7").returncode == 0
    assert first.daemons[1].wait(PATIENCE_S) == 0
    # Nor does the first job's end count for the second.
    assert "Unreachable" in refusal_of_attach(second, 1)
    assert second.pset(1, "wait", "--patience=0").returncode == 125


def test_a_directory_that_two_unnamed_jobs_want_takes_nobody_new(site):
    first = Job(site, [1]).begin()
    second = Job(site, [1, 2])
    assert second.spawn(1).wait(PATIENCE_S) == 1
    assert "with another host list; give each job a directory of its own" in second.messages(1)
    assert "a second job has tried" in refusal_of_attach(second, 1)
    for command in [["end"], ["publish", "create", "ice", "none"]]:
        assert "a second job has tried" in second.pset(1, *command).stderr
    assert first.pset(1, "ls").returncode == 0
    (first.dir(1) / "_pset.contested").unlink()
    first.start_rank(1)
    eventually(lambda: first.status(1)["processes"] == 1)


def test_a_process_that_came_before_its_daemon_leaves_the_other_job(site):
    first = Job(site, [1]).begin()
    second = Job(site, [1, 2])
    rebuild = "import pset; me = pset.attach(); print(flush=True); me.rebuild('coupled')"
    stranger = second.start_rank(1, rank=5, command=[sys.executable, "-c", rebuild],
                                 stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    stranger.stdout.readline()
    second.spawn(1)
    assert "a second job has tried" in stranger.communicate(timeout=PATIENCE_S)[1]
    eventually(lambda: first.status(1)["processes"] == 0)


def test_init_gives_a_second_jobs_daemon_time_to_mark_the_directory(site):
    Job(site, [1]).begin()
    second = Job(site, [1, 2])
    init = second.start_pset(1, "init")
    assert "waiting" in init.stderr.readline()
    second.spawn(1)
    assert init.wait(PATIENCE_S) == 1
    assert "a second job has tried" in refusal_of_attach(second, 1)


@pytest.mark.parametrize("prefix", ["n", "other"])
def test_a_job_starts_on_the_port_and_directory_of_one_that_has_just_ended(site, prefix):
    first = Job(site, [1]).begin()
    assert first.pset(1, "end").returncode == 0
    first.daemons[1].send_signal(signal.SIGSTOP)
    second = Job(site, [1, 2], prefix)
    second.spawn(1)
    eventually(lambda: "waiting for an earlier daemon" in second.messages(1))
    first.daemons[1].kill()
    second.spawn(2)
    assert second.init().id != first.id


def test_a_job_that_has_ended_takes_in_no_daemon_of_its_next_run(site):
    first = Job(site, [1, 2, 3], "a").begin()
    assert first.pset(1, "end").returncode == 0
    first.kill(1)
    second = Job(site, [1, 2, 3], "b")
    for node in second.nodes:
        second.spawn(node)
    assert second.init("--wait=10s").id != first.id


def test_a_name_that_is_gone_stops_no_start_and_no_restart(site):
    job = Job(site, [1, 2, 3])
    job.hosts = "".join(f"n{node} address={host(node)}\n" for node in job.nodes)
    job.hosts += "n4 address=no..host\n"  # which fails without a question to any name server
    for node in job.nodes:
        job.start(node, listen=f"n{node}")
    job.init("--wait=1s")
    eventually(lambda: 'cannot resolve "no..host"' in job.messages(1))
    job.hosts = job.hosts.replace(host(2), "no..host")
    job.start(5)
    job.await_standing(5)
    job.kill(2)
    job.start(2, listen="n2")
    job.await_standing(2)


def test_a_daemon_warns_of_a_port_that_outgoing_connections_may_take(site, request):
    if ran_in_own_network(request, "echo 10000 20000 >/proc/sys/net/ipv4/ip_local_port_range && "
                          "echo 15000,16000-16009 >/proc/sys/net/ipv4/ip_local_reserved_ports"):
        return
    job = Job(site, [1])
    for node, port in enumerate([17000, 9999, 15000, 16005], 1):
        job.start(node, f"--port={port}")
        assert ("ip_local_port_range" in job.messages(node)) == (port == 17000)
