"""The commands for a job that declares worlds."""

import os
import re
import signal
import time

import pytest
from ensemble_job import Ensemble, members
from harness import BIN, PATIENCE_S, run_pset

THREE = ["m.00", "m.01", "m.02"]
ON_REQUEST = 'end = "on-request"'


@pytest.fixture
def start(start_world):
    def start(layout, *flags, running=THREE):
        job = Ensemble.start(start_world, layout, *flags)
        job.await_attempt(*running)
        return job
    return start


def test_each_world_ends_by_itself_and_the_job_names_those_that_failed(start):
    job = start(members(3))
    assert job.column("state") == ["running"] * 3
    assert job.column("nodes") == ["0", "1", "2"]
    job.commit("m.02", 40)
    job.let_exit("m.01", status=3)
    assert job.wait("m.01") == 3
    job.let_exit("m.00")
    assert job.wait("m.00") == 0
    assert job.pset("wait", "--world", "m.02", "--timeout", "300ms").returncode == 125
    table = job.pset("worlds").stdout
    assert re.search(r"^m\.01 +failed +2 .* 3: .*status 3", table, re.MULTILINE), table
    assert re.search(r"^m\.02 +running +2 +2 +0 +40 +0:\d+:\d+ ago +-$", table, re.MULTILINE), table
    status = job.pset("status").stdout
    assert "1 running, 1 finished, 1 failed" in status and re.search(r"failed +m\.01\n", status)
    assert re.search(r"checkpoint +40,", job.pset("status", "m.02").stdout)
    assert re.findall(r"^m\.\d+", job.pset("top", "--count", 1).stdout, re.MULTILINE) == [
        "m.01", "m.02", "m.00"]
    job.let_exit("m.02")
    assert job.status() == 3
    assert "3 worlds: 2 finished, 1 failed (m.01)" in job.errors()
    assert "m.01" in job.errors().splitlines()[-1]

    assert job.column("status") == [0, 3, 0] and job.column("checkpoint") == [None, None, 40]
    assert [job.wait(name) for name in [*THREE, "m.03"]] == [0, 3, 0, 2]
    log = job.pset("log", "m.01").stdout
    assert "m.01 ended with status 3" in log and "m.00 ended" not in log
    assert "(by launcher" in job.pset("log", "--last=1").stdout
    report = job.json("report", "-o", job.folder / "page.html")
    assert [world["state"] for world in report["worlds"]] == ["finished", "failed", "finished"]
    assert len(report["problems"]) == 1 and "m.01 failed with status 3" in report["problems"][0]


def test_an_unknown_world_is_refused_and_changes_nothing(start):
    job = start(members(3))
    before = job.pset("log", "--all").stdout
    for command in (["worlds"], ["wait", "--world"], ["end", "--world"], ["restart"], ["status"],
                    ["top", "--count=1"], ["signal", "USR1"], ["log"], ["start", "new", "--like"],
                    ["report", "-o", job.folder / "page.html", "--world"],
                    ["publish", "delete", "m.00", "--after-checkpoint", "--world"]):
        done = job.pset(*command, "m.07")
        assert done.returncode == 2 and "m.07" in done.stderr, (command, done.stderr)
    for command, words in ((["restart"], "3 worlds have not ended"),
                           (["end", "--world", "m"], "such as m.00"),
                           (["end", "--world", ""], "empty"),
                           (["start", "new"], "--ranks"),
                           (["start", "..", "--ranks=1"], "paths"),
                           (["start", "m.00", "--ranks=1"], "m.00")):
        done = job.pset(*command)
        assert done.returncode == 2 and words in done.stderr, (command, done.stderr)
    assert not (job.folder / "page.html").exists()
    assert job.pset("log", "--all").stdout.replace(before, "").count("m.") == 0
    assert job.column("state") == ["running"] * 3


def test_restart_signal_and_end_touch_only_the_named_world(start):
    job = start(members(3) + '[[set]]\nname = "edge"\nranks = "1-2"\n')
    job.json("restart", "m.01")
    job.await_attempt("m.01", attempt=1)
    assert job.json("signal", "USR1", "m.02")["worlds"] == ["m.02@1"]
    job.expect(lambda: job.output().count("was warned") == 2)
    assert job.json("signal", "USR1", "edge")["worlds"] == ["m.00@1", "m.01@2"]
    job.expect(lambda: job.output().count("was warned") == 4)
    assert sorted(re.findall(r"(\S+) was warned", job.output())) == [
        "m.00/1", "m.01/0", "m.02/0", "m.02/1"]
    assert job.json("end", "--world", "m.00", "--status", 5)["status"] == 5
    assert job.wait("m.00") == 5
    for command in (["end", "--world"], ["restart"], ["signal", "USR1"]):
        done = job.pset(*command, "m.00")
        assert done.returncode == 1 and "m.00 failed with status 5" in done.stderr
    assert len(job.json("signal", "USR1")["worlds"]) == 2
    assert job.column("restarts") == [0, 1, 0]
    job.json("end")
    assert job.status() == 5
    assert "3 worlds: 1 failed (m.00), 2 stopped" in job.errors()
    assert job.column("state") == ["failed", "stopped", "stopped"]
    assert job.wait("m.01") == 5


def test_a_started_world_waits_for_the_slots_of_one_that_ends(start):
    job = start(members(3, top=ON_REQUEST), "--patience=1s")
    refused = job.pset("start", "m.07", "--like", "m")
    assert refused.returncode == 1 and "spare" in refused.stderr
    starting = job.in_background("start", "m.07", "--like", "m", "--parameter=a b", "--wait=2m")
    assert "waiting up to 2m" in starting.stderr.readline()
    job.let_exit(*THREE)
    assert starting.wait(PATIENCE_S) == 0
    job.await_attempt("m.07")
    assert "m.07/0 runs, attempt 0, copy 7, parameter a b" in job.output()
    assert list(job.rows("m")) == [*THREE, "m.07"]
    job.let_exit("m.07")
    assert [job.wait(name) for name in [*THREE, "m.07"]] == [0] * 4

    # A job with nothing to do outlasts its patience, and is no stall.
    assert job.pset("wait", "--stall=500ms", "--timeout=3s").returncode == 125
    assert job.pset("start", "big", "--ranks=4", "--leave-spares=3").returncode == 1
    job.json("start", "big", "--ranks=4", "--leave-spares=2")
    job.let_exit("big")
    assert job.wait("big") == 0
    job.json("start", "cut", "--ranks=2")
    job.json("start", "served", "--ranks=2", "--service")
    job.await_attempt("cut", "served")
    job.json("end")
    assert job.status() == 0
    assert (job.wait("cut"), job.wait("served")) == (143, 0)


def test_a_wait_for_a_world_keeps_its_patience_beside_a_frozen_daemon(start):
    job = start(members(3))
    run = job.cluster.status()["job"]
    daemon = int((job.cluster.node(2) / "pid").read_text())
    os.kill(daemon, signal.SIGSTOP)
    try:
        waiting = job.cluster.start([BIN / "pset", "wait", "--dir", job.cluster.node(2),
                                     "--id", run, "--world=m.00", "--patience=5s"])
        assert waiting.wait(PATIENCE_S) == 125
    finally:
        os.kill(daemon, signal.SIGCONT)


def test_a_short_world_stalls_no_job_while_another_can_run(start):
    job = start(members(3), "--patience=1s")
    job.world.lose_node(1)
    job.expect(lambda: job.column("state") == ["running", "short", "running"])
    assert job.pset("wait", "--stall=500ms", "--timeout=3s").returncode == 125
    job.let_exit("m.00")
    job.await_attempt("m.01", attempt=1)
    job.let_exit("m.01", "m.02")
    assert job.status() == 0


def test_a_job_stalls_when_no_world_can_run(start):
    job = start(members(1, count=6), "--patience=5s", running=["m.00"])
    job.world.lose_node(2)
    stalled = job.pset("wait", "--stall=500ms")
    assert stalled.returncode == 75 and "too few spares for any world" in stalled.stderr
    assert job.status() != 0
    assert "no world could run" in job.errors().splitlines()[-1]


def test_a_planned_drain_moves_each_world_at_its_own_commit(start):
    job = start(members(3), "--nodes=2", "--slots=4", "--spare-nodes=1")
    drain = job.in_background("drain", "0", "--after-checkpoint", "--signal=USR1")
    job.expect(lambda: job.output().count("was warned") == 4)
    job.commit("m.02", 1)
    job.commit("m.01", 1)
    job.await_attempt("m.01", attempt=1)
    assert job.rows()["m.00"]["nodes"] == "0" and drain.poll() is None
    job.commit("m.00", 1)
    assert drain.wait(PATIENCE_S) == 0
    job.await_attempt("m.00", attempt=1)
    assert job.column("restarts") == [1, 1, 0] and "0" not in "".join(job.column("nodes"))


def test_one_worlds_progress_ends_no_other_worlds_outage(start):
    job = start(members(3), "--progress-limit=1h", "--progress-file={world}.progress")
    job.commit("m.00", 1)
    job.commit("m.01", 1)
    job.order("m.00", "kill -9 $$")
    job.await_attempt("m.00", attempt=1)
    job.order("m.01", "kill -9 $$")
    job.await_attempt("m.01", attempt=1)
    page = job.folder / "page.html"

    def outages_after_progress_of(name):
        def has_progressed():
            job.write(f"{name}.progress", str(time.monotonic()))
            return f"{name}@2 made its first progress" in job.pset("log", name).stdout
        job.expect(has_progressed)
        faults = job.json("report", "-o", page)["faults"]
        assert [fault["worlds"] for fault in faults] == [["m.00"], ["m.01"]]
        return [fault["outage_ms"] for fault in faults]

    job.commit("m.02", 1)
    first, second = outages_after_progress_of("m.01")
    assert first is None and second > 0
    first, still = outages_after_progress_of("m.00")
    assert first > second == still
    own = job.json("report", "-o", page, "--world", "m.02")
    assert own["faults"] == [] and own["shares"]["useful"] == 1


def test_a_later_run_leaves_out_the_worlds_that_have_finished(start):
    layout = members(3, top='spares = "8-9"') + """
        [[set]]
        name = "left"
        ranks = "6"
        [[set]]
        name = "right"
        ranks = "7"
        [[set]]
        name = "both"
        union = ["left", "right"]
        [[world]]
        set = "both"
        """
    first = start(layout, running=[*THREE, "both"])
    first.json("start", "m.03", "--like", "m", "--wait=1m")
    first.let_exit("m.00", "m.03", "both")
    first.let_exit("m.01", status=3)
    assert [first.wait(name) for name in ("m.00", "m.01", "m.03", "both")] == [0, 3, 0, 0]
    first.json("end", "--status", 75)
    assert first.status() != 0

    second = start(layout, "--after", first.cluster.dir, running=["m.01", "m.02"])
    assert second.wait("m.03") == 0 and second.pset("start", "m.00", "--ranks=1").returncode == 2
    second.expect(lambda: second.cluster.status()["spares"] == 8)
    second.let_exit("m.01", "m.02")
    assert second.status() == 0
    assert set(re.findall(r"(\S+)/0 runs", second.output())) == {"m.01", "m.02"}
    assert second.column("state") == ["finished"] * 5

    third = start(layout, "--after", second.cluster.dir, running=[])
    assert third.status() == 0 and "every world had finished" in third.output()
    wrong = start(layout, "--after", second.folder / "missing", running=[])
    assert wrong.status() == 2


def test_a_damaged_log_of_the_last_run_is_refused(start):
    first = start(members(3))
    first.let_exit("m.00")
    assert first.wait("m.00") == 0
    first.json("end", "--status", 75)
    assert first.status() == 75
    damaged = first.folder / "damaged"
    damaged.mkdir()
    (damaged / "log").write_bytes(b"\xff" * 8192)

    refused = start(members(3), "--after", damaged, running=[])
    assert refused.status() == 2 and "can't tell which worlds" in refused.errors()
    other = members(3, keys='parameter = "other"')
    changed = start(other, "--after", first.cluster.dir, running=[])
    assert changed.status() == 2 and "m.00 has finished with the parameter" in changed.errors()
    second = start(members(3), "--after", damaged, "--after", first.cluster.dir, running=THREE[1:])
    assert second.column("state") == ["finished", "running", "running"]


def test_a_world_that_is_like_a_service_is_waited_for(start):
    service = '[[world]]\nname = "io"\nranks = "2-3"\nservice = true\n'
    job = start(members(1, top='spares = "4-5"') + service, running=["m.00", "io"])
    job.json("start", "like", "--like", "io", "--wait=1m")
    job.await_attempt("like")
    job.let_exit("m.00")
    assert job.wait("m.00") == 0
    assert job.column("service") == [True, False, False]
    job.let_exit("like", status=3)
    assert job.status() == 3


def test_a_slot_that_slept_through_its_worlds_end_takes_the_next_world(start):
    job = start(members(1, top=ON_REQUEST), "--nodes=2", "--process-timeout=10m", running=["m.00"])
    job.order("m.00", "exit 0")
    job.expect(lambda: "node 0 has finished its part" in job.pset("log").stdout)
    launcher = int((job.cluster.dir / "node0/launcher.pid").read_text())
    os.kill(launcher, signal.SIGSTOP)
    job.let_exit("m.00")
    assert job.wait("m.00") == 0
    os.kill(launcher, signal.SIGCONT)
    job.json("start", "next", "--ranks=2", "--wait=1m")
    job.expect(lambda: "next/0 runs" in job.output() or "leaves the job" in job.errors())
    assert "leaves the job" not in job.errors()


def test_a_name_for_a_program_must_be_in_the_layout(start):
    flag = "--program=plot=exit 4"
    assert start(members(1), flag, running=[]).status() == 2
    job = start(members(1, top='programs = ["plot"]\nspares = "2"'), flag, running=["m.00"])
    job.json("start", "plots", "--ranks=1", "--program=plot", "--wait=1m")
    assert job.wait("plots") == 4


def test_ranks_that_exit_with_75_end_the_job_only_once_every_launcher_is_signalled(start):
    job = start(members(3), "--spare-nodes=1")

    def ask_to_leave(*nodes):
        for node in nodes:
            os.kill(job.world.launcher_pid(node), signal.SIGTERM)

    for name in THREE[:2]:
        job.order(name, "trap 'exit 75' TERM; touch $PSET_SET.ready")
        job.expect((job.folder / f"{name}.ready").exists)
    ask_to_leave(0)
    job.await_attempt("m.00", attempt=1)
    assert job.column("state") == ["running"] * 3
    ask_to_leave(1, 2, 3)
    assert job.status() == 75


def test_a_job_of_one_world_answers_to_its_name(start_world):
    world = start_world("--trust-wrapper")
    world.ranks()
    cluster = world.cluster
    [row] = cluster.json("worlds")["worlds"]
    assert (row["name"], row["state"], row["ranks"]) == ("coupled", "running", 6)
    for command in (["start", "new", "--ranks=1"], ["end", "--world", "coupled"]):
        done = cluster.pset(*command)
        assert done.returncode == 2 and "declares no worlds" in done.stderr
    waiting = cluster.start_pset("wait", "--world", "coupled", "--id", cluster.status()["job"])
    cluster.json("restart", "coupled")
    world.ranks(restarts=1)
    world.finish()
    assert waiting.wait(PATIENCE_S) == 0
    assert cluster.json("worlds")["worlds"][0]["state"] == "finished"


def test_worlds_need_launchers(make_cluster):
    cluster = make_cluster()
    done = run_pset("run", "--dir", cluster.dir, "--layout", cluster.layout(members(2)), "true")
    assert done.returncode == 2 and "--mpi" in done.stderr and not cluster.dir.exists()


def test_a_program_for_a_world_is_also_for_its_copies_and_for_worlds_like_it(start_world):
    layout = members(2, top=ON_REQUEST)
    for name, rank in (("post", 4), ("own", 5)):
        layout += f'[[world]]\nname = "{name}"\nranks = "{rank}"\n'
    job = Ensemble(start_world("--program=m=exit 3", "--program=post=exit 4", layout=layout,
                               script="exit 5"))
    job.expect(lambda: job.errors().count("the world has ended") == 4)
    for name, model in (("late", "m.01"), ("later", "late"), ("plot", "post"), ("m.07", "m")):
        job.json("start", name, "--like", model, "--wait=1m")
    statuses = {"m.00": 3, "m.01": 3, "m.07": 3, "late": 3, "later": 3, "post": 4, "plot": 4,
                "own": 5}
    assert {name: job.wait(name) for name in statuses} == statuses
    assert list(job.rows("m")) == ["m.00", "m.01", "m.07"] and list(job.rows("post")) == ["post"]
