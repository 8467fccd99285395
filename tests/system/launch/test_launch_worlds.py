"""One launcher runs several worlds, and a fault restarts only those that it touches."""

import os
import re
import signal

import pytest
from ensemble_job import Ensemble, members
from harness import is_running, run_pset

FOUR = ["m.00", "m.01", "m.02", "m.03"]
# Each world has a rank on node 1, and one on node 2. Node 0 has only a world of its own.
INTERLEAVED = """
[[world]]
name = "own"
ranks = "0-1"
[[world]]
name = "a"
ranks = "2,4"
[[world]]
name = "b"
ranks = "3,5"
"""


@pytest.fixture
def start(start_world):
    def start(layout, *flags, running=FOUR):
        job = Ensemble.start(start_world, layout, *flags)
        job.await_attempt(*running)
        return job
    return start


def await_spares(job, count):
    job.expect(lambda: job.cluster.status()["spares"] == count)


def restarts_in(job):
    return {name: row["restarts"] for name, row in job.rows().items()}


def finish(job, *names):
    job.let_exit(*names)
    assert job.status() == 0, job.errors()


def test_a_crash_restarts_only_its_own_mpi_world(start_world, model):
    steps = "init barrier say=up await=$PSET_SET.go !raise=11 barrier say=past await=stop finalize"
    job = Ensemble(start_world("--label", "--bind=none", layout=INTERLEAVED,
                               script=f"exec {model} {steps}"))
    job.expect(lambda: job.output().count(": up") == 6)
    job.write("a.go", "")
    job.expect(lambda: "a/1: past" in job.output())
    assert restarts_in(job) == {"a": 1, "b": 0, "own": 0}
    assert job.output().count("b/0: up") == job.output().count("b/1: up") == 1
    assert "a: restarting a@2 with 2 ranks, since rank 1" in job.errors()
    for name in ("b.go", "own.go", "stop"):
        job.write(name, "")
    assert job.status() == 0, job.errors()


def test_sixteen_mpi_worlds_start_on_one_node(start_world, model):
    program = [model, "init", "barrier", "say=up", "await=stop", "finalize"]
    job = Ensemble(start_world("--nodes=1", "--bind=none", layout=members(16), program=program))
    job.expect(lambda: job.output().count("up") == 32)
    assert job.column("restarts") == [0] * 16
    job.write("stop", "")
    assert job.status() == 0, job.errors()
    assert job.output().count("up") == 32


def test_a_lost_nodes_worlds_share_one_spare_node(start):
    job = start(members(6), "--spare-nodes=1", running=[*FOUR, "m.04", "m.05"])
    await_spares(job, 4)
    job.world.lose_node(1)
    job.await_attempt("m.02", "m.03", attempt=1)
    assert job.column("restarts") == [0, 0, 1, 1, 0, 0]
    assert job.column("nodes") == ["0", "0", "3", "3", "2", "2"]
    job.expect(lambda: "; see pset log m.02\n" in job.errors())
    finish(job, *job.rows())


def test_a_signalled_launcher_hands_all_of_its_worlds_to_spares(start):
    job = start(INTERLEAVED, "--spare-nodes=1", running=["own", "a", "b"])
    await_spares(job, 2)
    os.kill(job.world.launcher_pid(2), signal.SIGTERM)
    job.await_attempt("a", "b", attempt=1)
    assert restarts_in(job) == {"a": 1, "b": 1, "own": 0}
    finish(job, "own", "a", "b")


def test_an_evicted_node_comes_back_as_spares_for_any_world(start):
    job = start(members(3), "--spare-nodes=1", running=FOUR[:3])
    await_spares(job, 2)
    job.expect(lambda: job.pset("dead", 2, node=0).returncode == 0)
    job.await_attempt("m.02", attempt=1)
    await_spares(job, 2)
    job.world.lose_node(1)
    job.await_attempt("m.01", attempt=1)
    assert job.column("nodes") == ["0", "2", "3"]
    finish(job, *FOUR[:3])


def test_a_set_that_spans_worlds_takes_no_slot_from_their_meetings(start):
    job = start('[[set]]\nname = "everything"\nranks = "0-5"\n' + members(3), "--spare-nodes=1",
                running=FOUR[:3])
    await_spares(job, 2)
    job.world.lose_node(2)
    job.await_attempt("m.02", attempt=1)
    finish(job, *FOUR[:3])


def test_a_worlds_keys_win_over_the_flags(start):
    keys = 'max_crashes = 2\nrestart_on = "9"\n[[world]]\nname = "plain"\nranks = "4-5"'
    job = start(members(2, keys=keys), "--max-crashes=4", "--restart-on=8", "--retry-for=0",
                running=["m.00", "m.01", "plain"])
    job.let_exit("m.00", status=9)
    job.let_exit("m.01", "plain", status=8)
    assert job.status() in (8, 9)
    # The first rank to exit may have the other killed before that has printed.
    starts = [len(set(re.findall(rf"{name}/. runs, attempt (\d+)", job.output())))
              for name in ("m.00", "m.01", "plain")]
    assert starts == [2, 1, 4], job.errors()


def test_a_neighbours_output_hides_no_hang(start_world):
    keys = 'progress_limit = "1s"\nmax_crashes = 1\n[[world]]\nname = "talker"\nranks = "1"'
    layout = members(1, count=1, keys=keys)
    script = "[ $PSET_SET = m.00 ] && exec sleep 600; until [ -e stop ]; do echo; sleep 0.05; done"
    job = Ensemble(start_world("--nodes=1", "--progress-limit=1h", "--progress-output",
                               layout=layout, script=script))
    job.expect(lambda: "m.00: the world has ended with status 124" in job.errors())
    assert job.rows()["talker"]["state"] == "running"
    job.write("stop", "")
    assert job.status() == 124


def test_the_flags_for_hangs_take_their_limit_from_the_layout(start_world):
    layout = members(1, count=1, keys='progress_limit = "1s"\nmax_crashes = 1')
    job = Ensemble(start_world("--progress-output", "--on-hang", "echo inspected $PSET_SET",
                               layout=layout, script="exec sleep 600"))
    assert job.status() == 124, job.errors()
    assert "inspected m.00" in job.errors()


def test_a_stopped_rank_is_spared_under_a_hold_and_then_restarts_only_its_world(start):
    job = start(members(4))
    assert job.pset("hold").returncode == 0
    job.order("m.00", "kill -STOP $$")
    job.order("m.01", "sleep 6; touch waited")  # longer than the process timeout
    job.expect((job.folder / "waited").exists)
    assert job.column("restarts") == [0] * 4
    assert job.pset("release").returncode == 0
    job.await_attempt("m.00", attempt=1)
    assert job.column("restarts") == [1, 0, 0, 0]
    finish(job, *FOUR)


def test_out_of_touch_only_the_world_that_has_locked_a_file_is_killed(start_world):
    script = """[ $PSET_SET = m.05 ] && exec 9>lock && flock 9
                echo $$ >$PSET_SET.pid; echo up; exec sleep 600"""
    job = Ensemble(start_world("--bind=none", "--retry-for=2s", layout=members(6, count=1),
                               script=script))
    job.expect(lambda: job.output().count("up") == 6)
    neighbour, holder = (int((job.folder / f"m.0{copy}.pid").read_text()) for copy in (4, 5))
    job.cluster.kill_daemon(2)
    job.expect(lambda: not is_running(holder) and "m.05: killing" in job.errors())
    assert is_running(neighbour) and "m.04: killing" not in job.errors()


def test_a_service_and_a_post_processor_run_beside_wrapped_mpi_members(start_world, model):
    layout = members(2) + """
        [[world]]
        name = "archive"
        ranks = "4"
        program = "archiver"
        service = true
        [[world]]
        name = "post"
        ranks = "5"
        program = "plot"
        """
    archiver = "archiver=echo $$ >archiver.pid; exec sleep 600"
    plot = "plot=until [ -e m.00.out -a -e m.01.out -a -s archiver.pid ]; do sleep 0.05; done"
    world = start_world("--wrapped", model, "--program", archiver, "--program", plot, layout=layout,
                        script=f"{model} init touch=$PSET_SET.out finalize")
    assert world.status() == 0, world.errors.read_text()
    assert not is_running(int((world.cluster.folder / "archiver.pid").read_text()))


def test_one_world_of_many_may_have_a_program_for_each_of_its_sets(start_world):
    layout = """
        [[set]]
        name = "ocean"
        ranks = "0"
        [[set]]
        name = "air"
        ranks = "1"
        [[set]]
        name = "coupled"
        union = ["ocean", "air"]
        [[world]]
        set = "coupled"
        [[world]]
        name = "other"
        ranks = "2"
        """
    world = start_world("--label", "--program", "ocean=echo wet", layout=layout, script="echo dry")
    assert world.status() == 0, world.errors.read_text()
    assert sorted(world.output.read_text().splitlines()) == [
        "coupled/0: wet", "coupled/1: dry", "other/0: dry"]


@pytest.mark.parametrize("keys, words, complaint", [
    ('program = "model"', ["--", "true"], "the world m.00 needs --program model=COMMAND"),
    ("", ["--program", "model=true"], "the world m.00 names no program"),
    ('progress_limit = "0s"', ["--progress-output", "--", "true"], "need --progress-limit"),
    ("", ["--set", "m.00", "--", "true"], "--set is for a layout that has no [[world]]"),
    ('program = "model"', ["--program", "model=true", "--wrapped", "true"], "--wrapped is for")])
def test_flags_that_do_not_fit_the_worlds_are_refused(tmp_path, keys, words, complaint):
    layout = tmp_path / "layout.toml"
    layout.write_text(members(2, keys=keys))
    done = run_pset("run", "--mpi", "--dir", tmp_path / "job", "--layout", layout, *words)
    assert done.returncode == 2 and complaint in done.stderr, done.stderr
