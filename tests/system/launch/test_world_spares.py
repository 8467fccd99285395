"""How the worlds of one job share its spares, and what one world's failure does to the others."""

import os
import signal

import pytest
from ensemble_job import RANK, Ensemble, members

THREE = ["m.00", "m.01", "m.02"]
# With two slots on a node, a and b each have one on nodes 0 and 1.
CROSSED = 'world = [{name = "a", ranks = "0,2"}, {name = "b", ranks = "1,3"}]'


@pytest.fixture
def start(start_world):
    def start(layout, *flags, running=THREE):
        job = Ensemble.start(start_world, layout, *flags)
        job.await_attempt(*running)
        return job
    return start


def crash(job, name, attempts):
    for attempt in attempts:
        job.await_attempt(name, attempt=attempt)
        job.order(name, "kill -9 $$")


def test_a_member_that_always_fails_moves_and_ends_alone_and_uses_up_no_spare(start):
    job = start(members(3), "--nodes=2", "--slots=4", "--spare-nodes=1")
    spares = job.cluster.status()["spares"]
    crash(job, "m.01", range(3))
    job.expect(lambda: job.rows()["m.01"]["nodes"] != "0")
    assert job.cluster.status()["spares"] == spares
    crash(job, "m.01", range(4, 6))
    assert job.wait("m.01") == 137
    status = job.cluster.status()
    assert status["spares"] == spares + 2 and not status["drained"]
    assert [job.rows()[name]["restarts"] for name in ("m.00", "m.02")] == [0, 0]
    job.let_exit("m.00", "m.02")
    assert job.status() == 137


def test_a_node_that_two_worlds_suspect_is_drained(start):
    job = start(members(3), "--nodes=1", "--slots=6", "--spare-nodes=1")
    crash(job, "m.00", range(3))
    job.expect(lambda: job.column("nodes") == ["1", "0", "0"])
    crash(job, "m.01", range(3))
    job.expect(lambda: job.column("nodes") == ["1", "1", "1"])
    job.let_exit(*THREE)
    assert job.status() == 0


def test_two_short_worlds_pool_their_slots_and_run_in_turn(start):
    job = start(CROSSED, "--nodes=2", "--slots=2", "--spare-nodes=0", running=["a", "b"])
    job.cluster.json("drain", "1", "--force")
    job.await_attempt("a", attempt=1)
    assert job.column("state") == ["running", "short"]
    job.let_exit("a")
    job.await_attempt("b", attempt=1)
    job.let_exit("b")
    assert job.status() == 0


def test_a_warning_waits_for_a_short_world_but_not_for_one_that_is_started_later(start_world):
    layout = members(3, top='end = "on-request"')
    job = Ensemble(start_world("--trust-wrapper", "--bind=none", layout=layout, script=RANK))
    job.await_attempt(*THREE)
    job.cluster.json("drain", "2", "--force")
    job.expect(lambda: job.rows()["m.02"]["state"] == "short")
    for node in range(3):
        os.kill(job.world.launcher_pid(node), signal.SIGUSR1)
    job.expect(lambda: job.output().count("was warned") == 4)
    job.let_exit("m.00", "m.01")
    assert job.pset("start", "later", "--ranks=2", "--wait=1m").returncode == 0
    job.await_attempt("later")
    job.expect(lambda: all(f"m.02/{rank} was warned" in job.output() for rank in (0, 1)))
    job.let_exit("m.02", "later")
    assert (job.wait("m.02"), job.wait("later")) == (0, 0)
    assert job.output().count("was warned") == 6


def test_a_slot_that_comes_back_unmet_after_a_swap_has_not_finished(start_world):
    script = """[ $PSET_WORLD_RANK = 0 ] && exit 0
                [ $PSET_RESTARTS -ge 3 ] && echo "rank 1 has run" && exit 0
                [ $PSET_RESTARTS = 2 ] && touch third && until [ -e go ]; do sleep 0.05; done
                kill -9 $$"""
    # Rank 0 finishes during this check, which comes before node 1 asks for the swap.
    check = "[ ${PSET_DIR##*/} != node1 ] || ! [ -e go ] || sleep 0.5"
    job = Ensemble(start_world("--trust-wrapper", "--bind=none", "--nodes=2", "--slots=1",
                               "--spare-nodes=1", "--health-check", check, layout=members(1),
                               script=script))
    job.expect(lambda: (job.folder / "third").exists() and job.cluster.status()["spares"] == 1)
    spare = job.world.launcher_pid(2)
    os.kill(spare, signal.SIGSTOP)
    try:
        job.write("go", "")
        job.expect(lambda: job.rows()["m.00"]["nodes"] == "0,2")
    finally:
        os.kill(spare, signal.SIGKILL)
    assert job.status() == 0, job.errors()
    assert "rank 1 has run" in job.output()


def test_a_world_that_can_finish_without_a_lost_node_takes_no_spare_from_another(start_world):
    layout = 'spares = "4"\n' + CROSSED
    script = "[ $PSET_SET/$PSET_WORLD_RANK = a/1 ] && exit 0\n" + RANK
    job = Ensemble(start_world("--trust-wrapper", "--bind=none", "--nodes=3", "--slots=2",
                               "--spare-nodes=0", layout=layout, script=script))
    job.await_attempt("b")
    job.expect(lambda: job.cluster.status()["spares"] == 2)
    job.cluster.json("start", "c", "--ranks=1")
    job.expect(lambda: "node 1 has finished its part of a@1" in job.pset("log").stdout)
    job.world.lose_node(1)
    job.await_attempt("b", attempt=1)
    job.let_exit("a", "b", "c")
    assert job.status() == 0
    assert job.column("restarts") == [0, 1, 0]


def test_a_leaving_node_whose_ranks_are_saving_holds_up_no_other_world(start_world):
    layout = 'spares = "2-3"\nworld = [{name = "a", ranks = "0-1"}, {name = "b", ranks = "4-7"}]'
    job = Ensemble.start(start_world, layout, "--nodes=2", "--slots=4", "--spare-nodes=1",
                         "--grace=10m")
    job.await_attempt("a", "b")
    job.expect(lambda: job.cluster.status()["spares"] == 6)
    job.order("a", "trap 'touch saving' TERM; touch ready")
    job.expect((job.folder / "ready").exists)
    job.cluster.json("drain", "2")
    os.kill(job.world.launcher_pid(0), signal.SIGTERM)
    job.expect((job.folder / "saving").exists)
    job.pset("start", "c", "--ranks=2")  # this finds only node 0's slots, if it finds any
    job.cluster.json("drain", "2", "--undo")
    job.pset("start", "c", "--ranks=2")
    job.expect(lambda: job.output().count("c/") == 2)
    assert job.rows()["c"]["nodes"] == "2"
    job.let_exit("a", "b", "c")
    assert job.status() == 0


def test_a_world_moves_off_a_leaving_node_while_its_neighbour_is_still_saving(start):
    job = start(members(3), "--nodes=2", "--slots=4", "--spare-nodes=1", "--grace=10m")
    job.order("m.00", "trap 'touch saving' TERM; touch ready")
    job.expect((job.folder / "ready").exists)
    os.kill(job.world.launcher_pid(0), signal.SIGTERM)
    job.expect((job.folder / "saving").exists)
    job.await_attempt("m.01", attempt=1)
    assert job.column("restarts") == [0, 1, 0]
    job.let_exit(*THREE)
    assert job.status() == 0
    assert job.column("restarts") == [1, 1, 0]


def test_a_world_moves_off_a_leaving_node_whose_neighbour_waits_for_another_node(start_world):
    layout = 'world = [{name = "wide", ranks = "0,3"}, {name = "b", ranks = "1-2"}]'
    script = """[ $PSET_SET$PSET_WORLD_RANK$PSET_RESTARTS = wide10 ] && trap : TERM
        """ + RANK
    job = Ensemble(start_world("--trust-wrapper", "--bind=none", "--nodes=2", "--slots=3",
                               "--spare-nodes=2", "--grace=10m", layout=layout, script=script))
    job.await_attempt("wide", "b")
    for node in range(2):
        os.kill(job.world.launcher_pid(node), signal.SIGTERM)
    job.expect(lambda: job.output().count("b/0 runs") == 2)
    assert job.rows()["wide"]["restarts"] == 0
    job.let_exit("wide", "b")
    assert job.status() == 0
    assert "crashed" not in job.pset("log").stdout


def test_a_time_limit_gives_75_though_one_world_saves_long_after_its_neighbour(start):
    job = start(members(3), "--nodes=2", "--slots=4", "--spare-nodes=0", "--grace=10m")
    job.order("m.00", "trap 'until [ -e may-go ]; do sleep 0.05; done; exit 75' TERM; touch ready")
    job.expect((job.folder / "ready").exists)
    for node in range(2):
        os.kill(job.world.launcher_pid(node), signal.SIGTERM)
    job.expect(lambda: job.column("state") == ["running", "short", "short"])
    job.write("may-go", "")
    assert job.status() == 75


def test_a_failure_stops_the_others_if_the_layout_says_so(start):
    job = start(members(3, keys='on_error = "end-job"'))
    job.let_exit("m.00")
    assert job.wait("m.00") == 0
    job.let_exit("m.01", status=3)
    assert job.status() == 3
    assert job.column("state") == ["finished", "failed", "stopped"]


def test_a_service_is_stopped_when_the_last_other_world_has_ended(start):
    layout = members(2) + '[[world]]\nname = "io"\nranks = "4-5"\nservice = true\n'
    job = start(layout, running=["io", "m.00", "m.01"])
    job.let_exit("m.00", "m.01")
    assert job.status() == 0
    assert job.column("state") == ["stopped", "finished", "finished"]


def test_a_world_that_the_spares_cannot_make_whole_is_not_promised_one(start):
    job = start('world = [{name = "a", ranks = "0-2"}]', "--nodes=3", "--slots=1",
                "--spare-nodes=1", running=["a"])
    job.expect(lambda: job.cluster.status()["spares"] == 1)
    job.cluster.json("drain", "1-2", "--force")
    job.expect(lambda: "too few to make its world whole" in job.pset("status").stdout)
    assert "about to take" not in job.pset("log").stdout
