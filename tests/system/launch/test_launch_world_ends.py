"""A declared world ends alone, with its own status, and its slots then serve others."""

import json
import os
import signal

import pytest
from ensemble_job import RANK, Ensemble, members
from harness import is_running

ON_REQUEST = 'end = "on-request"\nspares = "0-3"\n'


def spares_of(job):
    return job.cluster.status()["spares"]


def await_end(job, name):
    def rows():
        done = job.pset("worlds", name, "--json")
        listed = json.loads(done.stdout)["worlds"] if done.returncode == 0 else []
        return [row for row in listed if row["status"] is not None]
    return job.expect(rows)[0]["status"]


def start_on_request(start_world, *flags, script=RANK):
    job = Ensemble(start_world("--trust-wrapper", "--bind=none", "--slots=2", *flags,
                               layout=ON_REQUEST, script=script))
    job.expect(lambda: '"spares":6' in job.pset("status", "--json").stdout)
    return job


def start(job, name, *flags, ranks=2):
    done = job.pset("start", name, "--ranks", ranks, *flags)
    assert done.returncode == 0, done.stderr


def end_job(job):
    assert job.pset("end").returncode == 0
    return job.status()


@pytest.mark.parametrize("failure, status", [
    ("exit 3", 3), ("kill -SEGV $$", 139), ("exec ./missing", 127)])
def test_a_member_that_always_fails_ends_alone_and_uses_up_no_spare(start_world, failure, status):
    fate = f"until [ -e go ]; do sleep 0.05; done; {failure}"
    script = f"[ $PSET_SET = m.02 ] && {{ {fate}; }}\n{RANK}"
    job = Ensemble(start_world("--trust-wrapper", "--bind=none", "--spare-nodes=1",
                               layout=members(6), script=script))
    others = ["m.00", "m.01", "m.03", "m.04", "m.05"]
    job.await_attempt(*others)
    job.expect(lambda: spares_of(job) == 4)
    job.write("go", "")
    assert await_end(job, "m.02") == status
    job.expect(lambda: spares_of(job) == 6)
    assert [job.rows()[name]["restarts"] for name in others] == [0] * 5
    assert all(is_running(job.world.launcher_pid(node)) for node in range(4))
    job.let_exit(*others)
    assert job.status() == status
    assert f"m.02: the world has ended with status {status}" in job.errors()


def test_a_spare_that_lacks_the_program_stays_in_the_job(start_world):
    script = f"[ $PSET_SET = m.02 ] && [ $PSET_RESTARTS != 0 ] && exec ./missing\n{RANK}"
    job = Ensemble(start_world("--trust-wrapper", "--bind=none", "--spare-nodes=1",
                               layout=members(3), script=script))
    job.await_attempt("m.00", "m.01", "m.02")
    job.expect(lambda: spares_of(job) == 2)
    job.world.lose_node(2)
    assert await_end(job, "m.02") == 127
    job.expect(lambda: spares_of(job) == 2)
    assert is_running(job.world.launcher_pid(3))
    job.let_exit("m.00", "m.01")
    assert job.status() == 127


def test_a_world_whose_output_is_lost_does_not_end_with_0(start_world, tmp_path):
    (tmp_path / "m.00.out").symlink_to("/dev/full")
    job = Ensemble(start_world("--output", tmp_path / "{world}.out", layout=members(3),
                               script="echo result; [ $PSET_SET = m.02 ] || exit 0\n" + RANK))
    assert (await_end(job, "m.00"), await_end(job, "m.01")) == (74, 0)
    assert (tmp_path / "m.01.out").read_text() == "result\n" * 2
    job.let_exit("m.02")
    assert job.status() == 74


def test_a_world_whose_wrapper_never_ran_the_program_does_not_end_with_0(start_world, model):
    script = f"[ $PSET_SET = m.00 ] || {model} init await=stop finalize"
    job = Ensemble(start_world("--wrapped", model, layout=members(2), script=script))
    assert await_end(job, "m.00") == 74
    job.write("stop", "")
    assert job.status() == 74


def test_an_ended_worlds_ranks_have_their_grace_and_keep_their_slots_until_then(start_world):
    script = """
        trap 'until [ -e may-go ]; do echo >>ticks; sleep 0.05; done; echo saved; exit' TERM
        [ $PSET_SET = second ] && ! [ -e may-go ] && echo too soon
        """ + RANK
    job = start_on_request(start_world, "--grace=1m", script=script)
    start(job, "first", ranks=6)
    job.expect(lambda: job.output().count("runs") == 6)
    assert job.pset("end", "--world", "first", "--status", 3).returncode == 0
    start(job, "second", ranks=6)
    # This takes longer than any lease lasts.
    ticks = job.folder / "ticks"
    job.expect(lambda: ticks.exists() and ticks.stat().st_size > 6 * 60)
    assert job.rows()["second"]["state"] != "running"
    job.write("may-go", "")
    job.await_attempt("second")
    assert job.output().count("saved") == 6 and "too soon" not in job.output()
    assert job.rows()["second"]["restarts"] == 0
    job.let_exit("second")
    assert await_end(job, "second") == 0
    end_job(job)


def test_many_worlds_in_turn_leave_nothing_behind_in_a_launcher(start_world):
    job = start_on_request(start_world, script="echo $PSET_SET")

    def run(names):
        for name in names:
            start(job, name, "--wait=1m", ranks=6)
        assert await_end(job, names[-1]) == 0

    in_memory, = (link.resolve() for link in job.cluster.node(1).iterdir()
                  if link.is_symlink() and link.resolve().is_relative_to("/dev/shm"))

    def held():
        pid = job.world.launcher_pid(1)
        with open(f"/proc/{pid}/task/{pid}/children") as children:
            helpers = len(children.read().split())
        return len(os.listdir(f"/proc/{pid}/fd")), helpers, len(list(os.walk(in_memory)))

    run(["first"])
    job.expect(lambda: held()[1] == 1)  # the shell that witnesses signals
    before = held()
    run([f"w{number}" for number in range(20)])
    job.expect(lambda: all(now <= then for now, then in zip(held(), before)))
    assert len(job.output().split()) == 6 * 21
    assert end_job(job) == 0


def test_a_started_world_whose_program_no_launcher_has_ends_alone(start_world):
    job = start_on_request(start_world)
    start(job, "sound")
    start(job, "odd", "--program", "unknown")
    assert await_end(job, "odd") == 2
    assert "has no --program unknown=COMMAND" in job.rows()["odd"]["reason"]
    job.await_attempt("sound")
    job.expect(lambda: spares_of(job) == 4)
    end_job(job)


def test_a_world_that_is_ended_before_it_has_met_gives_its_slots_back(start_world):
    job = start_on_request(start_world)
    os.kill(job.world.launcher_pid(2), signal.SIGSTOP)
    try:
        start(job, "unmet", ranks=6)
        assert job.pset("end", "--world", "unmet").returncode == 0
    finally:
        os.kill(job.world.launcher_pid(2), signal.SIGCONT)
    start(job, "next", "--wait=1m", ranks=6)
    job.expect(lambda: all(f"next/{rank} runs" in job.output() for rank in range(6)))
    assert "unmet/" not in job.output()
    end_job(job)
