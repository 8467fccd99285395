"""The MPI library under real mpirun. tests/mpi/trials runs the same faults many times."""

import contextlib
import json
import os
import random
import signal
import struct
import subprocess
import sys
import time
from collections import Counter

import pytest
from harness import BIN, ROOT, eventually

sys.path.append(str(ROOT / "tests/mpi"))
import mpi_job  # noqa: E402

import pset  # noqa: E402

pytestmark = pytest.mark.skipif(
    not (mpi_job.MPIRUN.exists() and (BIN / "tidewater-mpi").exists()),
    reason="Open MPI 5 is missing; ./dev test installs it if micromamba is on PATH")

STEPS = 200
COUNTED_TWICE = pytest.mark.xfail(reason="mpirun counts a failed rank twice", strict=False)


@contextlib.contextmanager
def excusing_a_broken_queue():
    try:
        yield
    except mpi_job.BrokenQueue as known:
        pytest.xfail(str(known))


@pytest.fixture(scope="module")
def expected():
    with mpi_job.Tidewater() as job:
        return mpi_job.without_faults(job, STEPS)


@pytest.fixture
def job():
    with mpi_job.Tidewater() as job:
        yield job
        print(*job.lines, sep="\n")


def start_one_loop(job, *names, program=BIN / "one-loop-mpi", ranks=6, **options):
    """With four ranks in the ocean and two in the atmosphere."""
    job.start([program, *names], ranks, mpi_job.SMALL_LAYOUT, **options)


def test_tidewater_survives_two_kills_and_a_freeze(job, expected):
    assert mpi_job.two_kills_and_a_freeze(job, STEPS, random.Random(1), freeze_s=0) == expected


@pytest.mark.parametrize("call", [1, 2, 3])
def test_tidewater_survives_a_death_in_creation(job, expected, call):
    assert mpi_job.death_in_creation(job, STEPS, random.Random(call), call) == expected


def test_no_creation_hangs_after_a_death_in_the_one_before(job):
    mpi_job.death_after_death(job, 16, random.Random(1))
    assert job.stalls() == 0


def test_senders_of_long_messages_get_away_from_a_frozen_receiver(job, expected):
    job.launch(STEPS)
    job.await_lines("saved step")
    job.send(0, signal.SIGSTOP)  # the ocean's other ranks send it their fields
    job.await_lines(" in coupled@2 ", len(mpi_job.ROLES))
    job.send(0, signal.SIGCONT)
    assert job.verdict([0]) == expected


def test_senders_wait_as_long_as_their_receiver_may_be_alive(job, expected):
    job.launch(STEPS, 10, deaf=True)
    job.await_lines("saved step")
    job.send(0, signal.SIGSTOP)
    eventually(lambda: job.pset("get", "coupled@2").returncode == 0)
    time.sleep(6)
    assert not job.find(" in coupled@2 ")  # its answer could complete one of their later messages
    job.send(0, signal.SIGCONT)
    assert job.verdict([0]) == expected


def test_senders_that_stay_stuck_are_replaced_at_the_meeting_limit(job, expected):
    layout = job.folder / "layout.toml"
    layout.write_text(mpi_job.LAYOUT.read_text().replace('"60s"', '"8s"'))
    job.launch(STEPS, 10, spares=16, layout=layout, deaf=True)
    job.await_lines("saved step")
    job.send(0, signal.SIGSTOP)
    job.await_lines("evicted, and MPI does not let go")
    results = job.await_lines(r"has the result (\S+)", len(mpi_job.ROLES))
    assert {match[1] for match in results} == {expected}


def test_senders_that_stay_stuck_make_way_for_spares(job, expected):
    job.launch(STEPS, 10, spares=16, deaf=True)
    job.await_lines("saved step")
    job.send(0, signal.SIGSTOP)
    job.await_lines("makes way for a spare", unless="was evicted, and MPI")
    results = job.await_lines(r"has the result (\S+)", len(mpi_job.ROLES))
    assert {match[1] for match in results} == {expected}


@pytest.mark.parametrize("kind", ["freed", "get_status", "isendrecv", "dist_graph", "issend",
                                  "precv", "waitsome", "late"])
def test_every_kind_of_wait_fails_at_a_new_version(job, kind):
    start_one_loop(job, kind, program=BIN / "mpi-waits", tcp=kind == "issend")
    job.await_lines("rebuilt", 6, unless="succeeded|makes way|WRONG")
    assert job.find("failed")


def test_a_rank_may_go_on_with_a_second_handle(job):
    start_one_loop(job, "second_handle", program=BIN / "mpi-waits")
    job.await_lines("apart", 4)
    job.send(5, signal.SIGKILL)
    job.await_lines("went on", 4, unless="makes way")


def test_a_death_before_mpi_has_started_ends_the_job_for_a_requeue(job):
    # It dies once another rank has got as far as MPI_Init's shared memory.
    last_dies = '''[ $OMPI_COMM_WORLD_RANK != 6 ] && exec "$@"
                   until ls sm_segment* >/dev/null 2>&1; do sleep 0.1; done; kill -9 $$'''
    start_one_loop(job, "-c", last_dies, "sh", BIN / "mpi-aborts", "never", program="sh", ranks=7)
    assert job.pset("wait", "--timeout", "60s").returncode == 75


def test_an_exit_before_mpi_has_started_ends_the_job_too(job):
    last_exits = '[ $OMPI_COMM_WORLD_RANK != 6 ] && exec "$@"; exit 1'
    start_one_loop(job, "-c", last_exits, "sh", BIN / "mpi-aborts", "never", program="sh", ranks=7)
    assert job.pset("wait", "--timeout", "15s").returncode == 75


def test_an_exit_with_0_before_mpi_has_started_ends_the_job(job):
    first_exits = '[ $OMPI_COMM_WORLD_RANK = 6 ] && exit 0; sleep 0.5; exec "$@"'
    start_one_loop(job, "-c", first_exits, "sh", BIN / "mpi-aborts", "never", program="sh", ranks=7)
    assert job.pset("wait", "--timeout", "60s").returncode == 75


def test_a_partitioned_receive_fails_at_a_new_version(job):
    start_one_loop(job, "precv", program=BIN / "mpi-waits")
    eventually(lambda: job.pset("get", "coupled@2").returncode == 0)
    eventually(lambda: job.find("failed"), 3)


@pytest.mark.xfail(reason="it looks like a slow start")
def test_a_freeze_before_mpi_has_started_counts_as_a_stall(job):
    last_stops = '[ $OMPI_COMM_WORLD_RANK = 6 ] && kill -STOP $$; exec "$@"'
    start_one_loop(job, "-c", last_stops, "sh", BIN / "mpi-aborts", "never", program="sh", ranks=7)
    assert job.pset("wait", "--stall", "1s", "--timeout", "5s").returncode == 75


@pytest.mark.parametrize("how", ["exit", "early", "error", "_exit"])
def test_a_failed_rank_costs_no_other_its_results(job, how):
    start_one_loop(job, how, program=BIN / "mpi-aborts", ranks=8)
    if how == "error":
        job.await_lines("in coupled@1", 6)
        job.send(4, signal.SIGKILL)
    job.await_lines("in coupled@" if how == "early" else "in coupled@[2-9]", 6)
    job.pset("end")
    job.await_exit()
    assert job.find("results written") and (how != "exit" or job.find("last words"))


@pytest.mark.parametrize("afterwards", ["true", pytest.param("sleep 1", marks=COUNTED_TWICE)])
def test_a_wrapper_that_passes_a_death_on_costs_no_rank_its_results(job, afterwards):
    wrapper = f'"$@" || exit; [ $OMPI_COMM_WORLD_RANK != 0 ] || {afterwards}'
    dies = '[ $OMPI_COMM_WORLD_RANK != 2 ] || echo victim $$; exec "$@"'
    start_one_loop(job, "-c", wrapper + "; echo wrapped up", "sh", "sh", "-c", dies, "sh",
                   BIN / "mpi-aborts", "never", program="sh", ranks=8)
    job.await_lines("in coupled@1", 6)
    os.kill(int(job.await_lines(r"victim (\d+)")[0][1]), signal.SIGKILL)
    job.await_lines("in coupled@[2-9]", 6)
    job.pset("end")
    job.await_exit()
    assert job.find("results written")
    assert afterwards == "true" or len(job.find("wrapped up")) == 7


@pytest.mark.parametrize("how", ["all", "open"])
def test_ranks_that_all_fail_after_the_end_keep_their_results_and_the_status(job, how):
    start_one_loop(job, how, program=BIN / "mpi-aborts", ranks=8)
    job.await_lines("in coupled@1", 6)
    job.pset("end")
    job.await_exit()
    assert job.find("results written") and job.mpirun.wait() == 7
    assert not job.find("reported dead")


@pytest.mark.parametrize("how", ["hang", "all"], ids=["evicted", "stopped-spare"])
def test_ranks_that_fail_after_the_end_do_not_wait_for_a_frozen_rank(job, how):
    start_one_loop(job, "-c", '"$@"; echo wrapped up', "sh", "sh", "-c",
                   'echo $OMPI_COMM_WORLD_RANK is $$; exec "$@"', "sh", BIN / "mpi-aborts", how,
                   program="sh", ranks=8)
    job.await_lines("in coupled@1", 5)
    if how == "hang":
        job.pset("publish", "replace", "ocean", "2", "spare").check_returncode()
        job.await_lines("in coupled@[2-9]", 6)
    else:
        os.kill(int(job.await_lines(r"^7 is (\d+)")[0][1]), signal.SIGSTOP)
    job.pset("end")
    job.await_lines("wrapped up", 7)


@pytest.mark.xfail(reason="nobody wakes it")
def test_mpirun_exits_though_a_replaced_rank_is_still_stopped(job):
    start_one_loop(job, "never", program=BIN / "mpi-aborts", ranks=7)
    job.await_lines("in coupled@1", 6)
    job.send(2, signal.SIGSTOP)
    job.pset("publish", "replace", "ocean", "2", "spare").check_returncode()
    job.await_lines("in coupled@[2-9]", 6)
    job.pset("end")
    job.await_lines("results written")
    job.mpirun.wait(5)


@COUNTED_TWICE
def test_mpirun_exits_after_all_wrappers_have_exited_with_an_error(job, monkeypatch):
    monkeypatch.setenv("MALLOC_PERTURB_", "165")  # or its double free shows only at times
    # Two count as four. The count fills with the fourth of the rest, and with each later one.
    # The end of their output must reach mpirun before their exits do.
    wrapper = '''"$@"; echo wrapped up; exec >/dev/null 2>&1
                 until [ -e go$((OMPI_COMM_WORLD_RANK < 2)) ]; do sleep 0.1; done; exit 1'''
    start_one_loop(job, "-c", wrapper, "sh", BIN / "mpi-aborts", "never", program="sh", ranks=8)
    job.await_lines("in coupled@1", 6)
    job.pset("end")
    job.await_lines("wrapped up", 8)
    (job.folder / "go1").touch()
    time.sleep(1)
    job.mpirun.send_signal(signal.SIGSTOP)  # as on busy cores, it finds the other exits at once
    (job.folder / "go0").touch()
    time.sleep(1)
    job.mpirun.send_signal(signal.SIGCONT)
    assert job.mpirun.wait(5) == 1


def test_a_send_fails_if_its_receiver_exits_with_an_error(job):
    start_one_loop(job, "gone", program=BIN / "mpi-waits")
    job.await_lines("^failed", unless="succeeded|makes way")


def test_a_buffered_send_to_the_dead_gives_its_buffer_back(job):
    start_one_loop(job, "bsend", program=BIN / "mpi-waits")
    job.await_lines("detached", unless="makes way")


def test_a_freed_request_does_not_outlast_the_rebuild(job):
    start_one_loop(job, "orphans", program=BIN / "mpi-waits")
    job.await_lines("untouched", unless="WRONG|makes way")


@pytest.mark.parametrize("play", ["partitioned", "probed", "unrelated", "freed", "amid_free",
                                  "freed_in_collective", "idle_collective", "beside_idup",
                                  "file_requests", "beside_revoked", "copy_of_self", "small_grid",
                                  "small_graph", "derives_in_free"])
def test_a_request_or_message_that_is_left_open_harms_no_rank(job, play):
    start_one_loop(job, play, program=BIN / "mpi-corners")
    job.await_lines("^done", 6, unless="WRONG|Signal:|makes way")


def test_a_late_send_does_not_hold_up_a_creation_that_offers_have_begun(job):
    start_one_loop(job, "late_send", program=BIN / "mpi-corners")
    job.await_lines("^done", 6, unless="WRONG|Signal:|makes way")


@pytest.mark.parametrize("stopped", [(1, 2), (0, 2)], ids=["other-daemons", "its-own"])
def test_a_rank_with_a_freed_send_outlasts_a_time_without_a_quorum(job, stopped):
    start_one_loop(job, "freed_send", program=BIN / "mpi-corners")
    job.await_lines("^ready", 6)
    daemons = [int((job.folder / f"state/node{node}/pid").read_text()) for node in stopped]
    try:
        for pid in daemons:
            os.kill(pid, signal.SIGSTOP)
        (job.folder / "go").touch()
        time.sleep(18)  # a rank that is stuck kills itself after 15 s
    finally:
        for pid in daemons:
            os.kill(pid, signal.SIGCONT)
    job.await_lines("^done", 6, unless="WRONG|Signal:|makes way")


@pytest.mark.xfail(reason="Open MPI's queues in shared memory don't survive a writer's death")
def test_a_death_amid_a_write_to_shared_memory_leaves_the_receiver_able_to_rebuild(job):
    start_one_loop(job, "never", program=BIN / "mpi-aborts", ranks=7)
    job.await_lines("in coupled@1", 6)
    # A kill seldom falls between the two steps of a write, so this takes the first for rank 5: it
    # puts a place in that rank's segment at the tail of rank 2's queue.
    with next(job.folder.glob("sm_segment.*.2")).open("r+b") as segment:
        segment.seek(8)
        segment.write(struct.pack("q", 5 << 32 | 1 << 20))
    job.send(5, signal.SIGKILL)
    eventually(lambda: len(job.find("in coupled@[2-9]")) >= 6, 10)


@pytest.mark.xfail(reason="a revocation does not end it")
def test_a_death_interrupts_a_fence_on_a_window(job):
    start_one_loop(job, "window", program=BIN / "mpi-corners")
    eventually(lambda: job.find("^rebuilds"), 10)


def test_a_collective_on_a_file_succeeds_only_with_its_data(job):
    start_one_loop(job, "file", program=BIN / "mpi-corners")
    job.await_lines("^done", 6, unless="WRONG|Signal:|makes way")


def test_partitioned_messages_go_on_with_spares(job):
    with excusing_a_broken_queue():
        mpi_job.faults_in_partitions(job, 6, random.Random(1))


@pytest.mark.parametrize("way", ["all", "some", "any"])
def test_a_fault_in_a_wait_for_several_requests_leaves_nothing_behind(job, way):
    mpi_job.faults_in_long_messages(job, 12, random.Random(1), wait=[way])


def test_a_creation_leaves_mpirun_no_value_and_destructs_no_group(job):
    start_one_loop(job, f"LD_PRELOAD={BIN.parent / 'lib/libstrict_pmix.so'}", BIN / "mpi-aborts",
                   "never", program="env")
    job.await_lines("in coupled@1", 6, unless="WRONG")
    assert not job.find("PMIx: a group")


def test_a_later_job_goes_on_from_the_last_checkpoint(job, expected):
    with mpi_job.Tidewater() as earlier:
        assert earlier.launch(STEPS - 20, 0, spares=0, checkpoints=job.folder).verdict() != expected
    assert job.launch(STEPS, 0, spares=0).verdict() == expected
    assert {match[1] for match in job.find(r"from step (\d+)")} == {str(STEPS - 20)}


@pytest.mark.parametrize("mode", ["keep", "churn", "idups"])
def test_derived_communicators_are_interrupted_too(job, mode):
    with excusing_a_broken_queue():
        mpi_job.faults_on_derived(job, 8, random.Random(1), mode)


@pytest.mark.parametrize("mode", ["split", "inter", "isend"])
def test_a_new_version_within_a_derivation_harms_no_rank(job, mode):
    mpi_job.versions_on_derived(job, 150, random.Random(1), mode)


@pytest.mark.parametrize("seed", [2, 3])
@pytest.mark.parametrize("tcp", [True, False])
def test_no_long_message_outlives_its_call_or_succeeds_with_other_data(job, tcp, seed):
    with excusing_a_broken_queue():
        mpi_job.faults_in_long_messages(job, 22, random.Random(seed), tcp)


def test_a_rebuild_that_times_out_goes_on_in_the_next_call(job):
    start_one_loop(job, "poll", program=BIN / "mpi-aborts")
    assert {match[1] for match in job.await_lines(r"in coupled@(\d+)", 6, "@[2-9]")} == {"1"}


@pytest.mark.parametrize("when", ["start", "step", "close"])
def test_an_abort_ends_the_job_with_its_code(job, when):
    start_one_loop(job, when, program=BIN / "mpi-aborts", ranks=8)
    ended = job.pset("wait", "--timeout", "60s")
    assert ended.returncode == 7
    assert "MPI rank 2 aborted with code 7" in ended.stdout + ended.stderr
    assert not job.find("in coupled@2")
    job.await_exit()


def test_mpirun_exits_after_all_ranks_have_aborted(job):
    start_one_loop(job, "together", program=BIN / "mpi-aborts")
    job.await_exit()
    assert job.mpirun.wait() == 7


def test_an_abort_after_a_fault_is_only_a_crash(job):
    start_one_loop(job, "error", program=BIN / "mpi-aborts", ranks=8)
    job.await_lines("in coupled@1", 6)
    job.send(4, signal.SIGKILL)
    job.await_lines("in coupled@[2-9]", 6)


def test_an_abort_after_a_peer_has_seen_a_fault_first_is_only_a_crash(job):
    start_one_loop(job, "declined", program=BIN / "mpi-aborts", ranks=8)
    job.await_lines("in coupled@2", 6)


def test_a_spare_of_another_launch_takes_no_rank(job):
    start_one_loop(job, "never", program=BIN / "mpi-aborts", ranks=7)
    job.await_lines("in coupled@1", 6)
    with pset.attach(job.folder / "state/node0", launch=7, rank=0):
        eventually(lambda: json.loads(job.pset("status", "--json").stdout)["processes"] == 8)
        job.send(3, signal.SIGKILL)
        job.await_lines("in coupled@[23]", 6)
        job.send(0, signal.SIGKILL)
        eventually(lambda: "vacant" in job.pset("get", "coupled").stdout)


def test_a_member_of_another_launch_is_waited_out(job):
    start_one_loop(job, "never", program=BIN / "mpi-aborts", ranks=7)
    job.await_lines("in coupled@1", 6)
    with pset.attach(job.folder / "state/node0", launch=7, rank=0) as stranger:
        eventually(lambda: json.loads(job.pset("status", "--json").stdout)["processes"] == 8)
        ocean = stranger.latest(timeout=60)["ocean"]
        stranger.publish(pset.Change().add(ocean, [stranger.id]))
        stranger.rebuild("coupled", timeout=60)
        job.await_lines("coupled@2 has members of launches 0 and 7")
        stranger.publish(pset.Change().remove(stranger.latest(timeout=60)["ocean"], [stranger.id]))
    job.await_lines("in coupled@3", 6)


def test_each_rank_gets_its_communicators_and_a_spare_takes_the_same_ranks(job):
    start_one_loop(job, "coupled", "atmosphere", "ocean:atmosphere", ranks=7)
    once = [*(f"rank {rank} of atmosphere hears 2" for rank in range(2)),
            *(f"rank {rank} of ocean:atmosphere hears 2" for rank in range(4)),
            *(f"rank {rank} of ocean:atmosphere hears 4" for rank in range(2))]
    job.await_lines("hears", len(once))
    job.send(5, signal.SIGKILL)
    job.await_exit()
    heard = Counter(match.string for match in job.find("hears"))
    assert set(heard) == set(once) and min(heard.values()) >= 2
    assert job.pset("wait").returncode == 0


@pytest.mark.parametrize("names, complaint", [
    (["coupled", "ocean:"], '"ocean:" is not SET or SET:SET'),
    (["coupled", "sea"], 'there is no set "sea"'),
    (["coupled", "ocean:coupled"], "none in common"),
])
def test_mistakes_are_named(job, names, complaint):
    start_one_loop(job, *names)
    assert job.await_lines(complaint)


def test_a_set_that_is_wider_than_the_meeting_is_named(job):
    # The ocean starts last, or it could meet before `coupled` exists.
    late = 'until "$0" get atmosphere >/dev/null 2>&1; do sleep 0.1; done; exec "$@"'
    start_one_loop(job, "-c", late, BIN / "pset", BIN / "one-loop-mpi", "ocean", "coupled",
                   program="sh", ranks=4)
    node = job.folder / "state/node0"
    with pset.attach(node, rank=4), pset.attach(node, rank=5):
        assert job.await_lines("coupled does not lie within ocean")


def test_mpirun_without_fault_tolerance_is_refused(job):
    start_one_loop(job, "coupled", "ocean", ft="no")
    assert job.await_lines("start the program with mpirun --with-ft ulfm")


@pytest.mark.parametrize("compiler, package, sources", [
    ("mpicc", "pset-mpi", ["one_loop_mpi.c"]),
    ("mpifort", "pset-mpi-f08",
     [f"tidewater-mpi/{name}.f90" for name in ("model", "checkpoints", "main")]),
])
def test_programs_build_against_the_installed_library(job, compiler, package, sources):
    prefix, program = job.folder / "prefix", job.folder / "program"
    for component in "Unspecified", "mpi":
        subprocess.run(["cmake", "--install", BIN.parent, "--prefix", prefix,
                        "--component", component], check=True)
    libraries = next(prefix.rglob("libpset.so")).parent
    subprocess.run(
        ["sh", "-ec", 'flags=$(pkg-config --cflags --libs "$0"); exec "$@" $flags', package,
         mpi_job.MPIRUN.with_name(compiler), *(ROOT / "examples" / source for source in sources),
         "-O2", "-o", program, f"-Wl,-rpath,{libraries}"], check=True, cwd=job.folder,
        env={**os.environ, "PKG_CONFIG_PATH": str(libraries / "pkgconfig"),
             "OMPI_CC": "gcc", "OMPI_FC": "gfortran"})
    if compiler == "mpicc":
        start_one_loop(job, "coupled", "ocean", program=program)
        assert job.await_lines("hears 4", 4)
    else:
        assert job.launch(STEPS, 0, program=program, faults={3: "1 1000 9"}).verdict([3])
