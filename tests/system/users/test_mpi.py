"""The MPI library under the launcher. tests/mpi/trials runs the same faults many times."""

import os
import random
import signal
import struct
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import pytest
from harness import BIN, ROOT, eventually

sys.path.append(str(ROOT / "tests/mpi"))
import mpi_job  # noqa: E402

import pset  # noqa: E402

pytestmark = pytest.mark.skipif(
    not (BIN / "tidewater-mpi").exists(),
    reason="Open MPI 5 is missing; ./dev test installs it if micromamba is on PATH")

STEPS = 200


@pytest.fixture(scope="module")
def expected():
    with mpi_job.Tidewater() as job:
        return mpi_job.without_faults(job, STEPS)


@pytest.fixture
def job():
    with mpi_job.Tidewater() as job:
        yield job
        print(job.story())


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


@pytest.mark.parametrize("wakes", [True, False], ids=["wakes", "sleeps-on"])
@pytest.mark.parametrize("limit", ["8s", "60s"])
def test_senders_get_away_from_a_receiver_that_nobody_can_kill(job, expected, limit, wakes):
    layout = job.folder / "layout.toml"
    layout.write_text(mpi_job.LAYOUT.read_text().replace('"60s"', f'"{limit}"'))
    job.launch(STEPS, 10, layout=layout, init=["--process-timeout", "2s"])
    job.await_lines("saved step")
    job.send(0, signal.SIGSTOP)
    job.launchers[0].send_signal(signal.SIGSTOP)
    job.await_lines(" in coupled@2 ", len(mpi_job.ROLES))
    for rank in job.block_of(0) if wakes else []:  # their answers must complete no later message
        job.send(rank, signal.SIGCONT)
    job.await_lines("has the result", len(mpi_job.ROLES))
    job.launchers[0].send_signal(signal.SIGCONT)
    assert job.verdict([0]) == expected


@pytest.mark.parametrize("kind", ["freed", "get_status", "isendrecv", "dist_graph", "issend",
                                  "precv", "waitsome", "late"])
def test_every_kind_of_wait_fails_at_a_new_version(job, kind):
    start_one_loop(job, kind, program=BIN / "mpi-waits", tcp=kind == "issend", slots=6)
    job.await_lines("rebuilt", 6, unless="succeeded|makes way|WRONG")
    assert job.find("failed")


def test_a_rank_may_go_on_with_a_second_handle(job):
    start_one_loop(job, "second_handle", program=BIN / "mpi-waits")
    job.await_lines("apart", 4)
    job.send(5, signal.SIGKILL)
    job.await_lines("went on", 4, unless="makes way")


def start_behind(job, script, how="never", **options):
    """aborts.c behind a wrapper."""
    start_one_loop(job, "-c", script, "sh", BIN / "mpi-aborts", how, program="sh", **options)


@pytest.mark.parametrize("rank", [1, 6], ids=["member", "spare"])
@pytest.mark.parametrize("name", ["KILL", "STOP"])
def test_a_rank_that_dies_or_freezes_before_mpi_has_started_is_replaced(job, name, rank):
    # It goes once its neighbour has got as far as MPI_Init's shared memory.
    start_behind(job, f"""[ $PSET_WORLD_RANK != {rank} ] && exec "$@"
                          until ls $PMIX_SERVER_TMPDIR/sm_segment* >/dev/null 2>&1
                          do sleep 0.1; done; kill -{name} $$""",
                 ranks=rank + 1 if rank == 6 else 6, init=["--process-timeout", "2s"])
    job.await_lines(f"replacing this node's ranks, since rank {rank} ")
    job.await_spares()
    job.await_lines("in coupled@", 6)


@pytest.mark.parametrize("status, ending", [(3, 3), (0, 1)])
def test_an_exit_before_mpi_has_started_ends_the_job(job, status, ending):
    start_behind(job, f'[ $PSET_WORLD_RANK = 5 ] && exit {status}; sleep 0.5; exec "$@"')
    assert job.await_exit() == job.pset("wait", "--patience=0").returncode == ending


def test_a_spare_node_on_which_the_program_cannot_start_leaves_the_job(job):
    start_behind(job, '[ $PSET_WORLD_RANK -ge 6 ] && exit 127; exec "$@"', ranks=8)
    assert job.launchers.pop().wait(60) == 127
    job.await_lines("in coupled@1", 6)
    job.pset("end")
    assert job.await_exit() == 0


def test_a_partitioned_receive_fails_at_a_new_version(job):
    start_one_loop(job, "precv", program=BIN / "mpi-waits")
    eventually(lambda: job.pset("get", "coupled@2").returncode == 0)
    eventually(lambda: job.find("failed"), 3)


@pytest.mark.parametrize("how", ["exit", "early", "error", "_exit"])
def test_a_failed_rank_costs_no_other_its_results(job, how):
    start_one_loop(job, how, program=BIN / "mpi-aborts", ranks=8)
    if how == "error":
        job.await_lines("in coupled@1", 6)
        job.send(4, signal.SIGKILL)
    job.await_lines("in coupled@" if how == "early" else "in coupled@[2-9]", 6)
    job.pset("end")
    assert job.await_exit() == 0
    assert job.find("results written") and (how != "exit" or job.find("last words"))


@pytest.mark.parametrize("afterwards", ["true", "sleep 1"])
def test_a_death_that_a_wrapper_passes_on_costs_no_other_wrapper_its_work(job, afterwards):
    start_behind(job, f"""sh -c '[ $PSET_WORLD_RANK != 2 ] || echo victim $$; exec "$@"' sh "$@" ||
                          exit; [ $PSET_WORLD_RANK != 0 ] || {afterwards}
                          echo wrapped up $PSET_WORLD_RANK""", ranks=8)
    job.await_lines("in coupled@1", 6)
    os.kill(int(job.await_lines(r"victim (\d+)")[0][1]), signal.SIGKILL)
    job.await_lines("in coupled@[2-9]", 6)
    job.await_spares()
    job.pset("end")
    assert job.await_exit() == 0
    assert job.find("results written")
    # The victim's neighbour may see its eviction, and exit before it is killed.
    assert sorted(line[1] for line in job.find(r"wrapped up (?!3$)(\d+)")) == list("01456789")


@pytest.mark.parametrize("how", ["all", "open"])
def test_ranks_that_all_fail_after_the_end_keep_their_results_and_the_status(job, how):
    start_one_loop(job, how, program=BIN / "mpi-aborts", ranks=8)
    job.await_lines("in coupled@1", 6)
    job.pset("end")
    assert job.await_exit() == job.pset("wait", "--patience=0").returncode == 7
    assert job.find("results written") and not job.find("reported dead")


@pytest.mark.parametrize("how", ["hang", "all"], ids=["removed", "stopped-spare"])
def test_ranks_that_fail_after_the_end_do_not_wait_for_a_frozen_one(job, how):
    start_behind(job, """sh -c 'echo $PSET_WORLD_RANK is $$; exec "$@"' sh "$@"; echo wrapped up""",
                 how, ranks=8)
    job.await_lines("in coupled@1", 5)
    job.await_spares()
    if how == "hang":
        job.pset("publish", "replace", "ocean", "2", "spare").check_returncode()
        job.await_lines("in coupled@[2-9]", 6)
        job.await_lines(r"^rank \d+: pid", 10)  # its node's ranks are replaced
        job.await_spares()
    else:
        os.kill(int(job.await_lines(r"^7 is (\d+)")[0][1]), signal.SIGSTOP)
    job.pset("end")
    job.await_lines("wrapped up", 8 if how == "hang" else 7)


def test_launchers_exit_though_a_replaced_rank_is_still_stopped(job):
    start_one_loop(job, "never", program=BIN / "mpi-aborts", ranks=7)
    job.await_lines("in coupled@1", 6)
    job.await_spares()
    job.send(2, signal.SIGSTOP)
    job.pset("publish", "replace", "ocean", "2", "spare").check_returncode()
    job.await_lines("in coupled@[2-9]", 6)
    job.pset("end")
    assert job.await_exit() == 0 and job.find("results written")


def test_wrappers_that_all_exit_with_an_error_after_the_end_give_the_job_their_status(job):
    start_behind(job, '"$@"; echo wrapped up; exit 1', ranks=8)
    job.await_lines("in coupled@1", 6)
    job.await_spares()
    job.pset("end")
    assert job.await_exit() == 1 and len(job.find("wrapped up")) == 8


@pytest.mark.parametrize("ranks", [6, 10], ids=["no-spares", "spares"])
@pytest.mark.parametrize("how, status", [("always", 7), ("segv", 139)])
def test_a_program_that_always_fails_ends_the_job_with_its_own_status(job, how, status, ranks):
    start_one_loop(job, how, program=BIN / "mpi-aborts", ranks=ranks)
    assert job.await_exit() == status
    ended = job.pset("wait", "--patience=0")
    assert ended.returncode == status
    assert "(ocean/2, " in ended.stdout + ended.stderr
    assert "crash number 5" in ended.stdout + ended.stderr


def test_ranks_that_have_left_are_not_started_again(job):
    start_one_loop(job, "copy_of_self", program=BIN / "mpi-corners")
    job.await_exit()
    assert len(job.find("^done")) == len(job.find(r"^rank \d+: pid")) == 6


def test_a_send_fails_if_its_receiver_exits_with_an_error(job):
    start_one_loop(job, "gone", program=BIN / "mpi-waits", slots=1)  # a neighbour would go too
    job.await_lines("^failed", unless="succeeded|makes way")


def test_a_buffered_send_to_the_dead_gives_its_buffer_back(job):
    start_one_loop(job, "bsend", program=BIN / "mpi-waits", slots=1)  # a neighbour would go too
    job.await_lines("detached", unless="makes way")


def test_a_freed_request_does_not_outlast_the_rebuild(job):
    start_one_loop(job, "orphans", program=BIN / "mpi-waits", slots=6)
    job.await_lines("untouched", unless="WRONG|makes way")


@pytest.mark.parametrize("play", ["partitioned", "probed", "unrelated", "freed", "amid_free",
                                  "freed_in_collective", "idle_collective", "beside_idup",
                                  "file_requests", "beside_revoked", "copy_of_self", "small_grid",
                                  "small_graph", "derives_in_free"])
def test_a_request_or_message_that_is_left_open_harms_no_rank(job, play):
    start_one_loop(job, play, program=BIN / "mpi-corners", slots=6)
    job.await_lines("^done", 6, unless="WRONG|Signal:|makes way")


def test_a_late_send_does_not_hold_up_a_creation_that_offers_have_begun(job):
    start_one_loop(job, "late_send", program=BIN / "mpi-corners", slots=6)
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


def test_a_death_amid_a_write_to_shared_memory_leaves_the_job_able_to_rebuild(job):
    # Short messages between old neighbours would pass the queue by.
    start_one_loop(job, "-c", 'echo $PSET_WORLD_RANK is in $PMIX_SERVER_TMPDIR; exec "$@"', "sh",
                   BIN / "mpi-long-messages", 0, program="sh", ranks=9, slots=3)
    job.await_lines("in coupled@1", 6)
    job.await_spares()
    # A kill seldom falls between the two steps of a write, so this takes the first for rank 5: it
    # puts a place in that rank's segment at the tail of rank 4's queue, once that is empty.
    job.send(5, signal.SIGSTOP)
    folder = Path(job.find("^4 is in (.*)")[0][1])
    with next(folder.glob("sm_segment.*.1")).open("r+b") as segment:
        eventually(lambda: struct.unpack("qq", os.pread(segment.fileno(), 16, 0)) == (-2, -2))
        os.pwrite(segment.fileno(), struct.pack("q", 2 << 32 | 1 << 20), 8)
    job.send(5, signal.SIGKILL)
    eventually(lambda: len(job.find("in coupled@[2-9]")) >= 6, 10)


def test_a_death_interrupts_a_fence_on_a_window(job):
    start_one_loop(job, "window", program=BIN / "mpi-corners")
    job.await_lines("^rebuilds", 4, unless="makes way")


def test_a_collective_on_a_file_succeeds_only_with_its_data(job):
    start_one_loop(job, "file", program=BIN / "mpi-corners")
    job.await_lines("^done", 6, unless="WRONG|Signal:|makes way")


def test_partitioned_messages_go_on_with_spares(job):
    mpi_job.faults_in_partitions(job, 6, random.Random(1))


@pytest.mark.parametrize("way", ["all", "some", "any"])
def test_a_fault_in_a_wait_for_several_requests_leaves_nothing_behind(job, way):
    mpi_job.faults_in_long_messages(job, 12, random.Random(1), wait=[way])


def test_a_creation_asks_pmix_for_no_group(job):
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
    mpi_job.faults_on_derived(job, 8, random.Random(1), mode)


@pytest.mark.parametrize("mode", ["split", "inter", "isend"])
def test_a_new_version_within_a_derivation_harms_no_rank(job, mode):
    mpi_job.versions_on_derived(job, 150, random.Random(1), mode)


@pytest.mark.parametrize("seed", [2, 3])
@pytest.mark.parametrize("tcp", [True, False])
def test_no_long_message_outlives_its_call_or_succeeds_with_other_data(job, tcp, seed):
    mpi_job.faults_in_long_messages(job, 22, random.Random(seed), tcp)


def test_a_rebuild_that_times_out_goes_on_in_the_next_call(job):
    start_one_loop(job, "poll", program=BIN / "mpi-aborts")
    assert {match[1] for match in job.await_lines(r"in coupled@(\d+)", 6, "@[2-9]")} == {"1"}


@pytest.mark.parametrize("when", ["start", "step", "close"])
def test_an_abort_ends_the_job_with_its_code(job, when):
    start_one_loop(job, when, program=BIN / "mpi-aborts", ranks=8)
    ended = job.pset("wait", "--patience=0", "--timeout", "60s")
    assert ended.returncode == 7
    assert "MPI rank 2 aborted with code 7" in ended.stdout + ended.stderr
    assert not job.find("in coupled@2")
    job.await_exit()


def test_launchers_exit_with_the_code_after_all_ranks_have_aborted(job):
    start_one_loop(job, "together", program=BIN / "mpi-aborts")
    assert job.await_exit() == 7


def test_an_abort_after_a_fault_is_only_a_crash(job):
    start_one_loop(job, "error", program=BIN / "mpi-aborts", ranks=8)
    job.await_lines("in coupled@1", 6)
    job.send(4, signal.SIGKILL)
    job.await_lines("in coupled@[2-9]", 6)


def test_an_abort_after_a_peer_has_seen_a_fault_first_is_only_a_crash(job):
    start_one_loop(job, "declined", program=BIN / "mpi-aborts", ranks=8)
    job.await_lines("in coupled@[23]", 6)  # version 2 has vacancies if the spares are slow to start
    assert len(job.find("as a crash")) == 1


def test_a_spare_of_another_launch_takes_no_rank(job):
    start_one_loop(job, "never", program=BIN / "mpi-aborts", ranks=8)
    job.await_lines("in coupled@1", 6)
    job.await_spares()
    with pset.attach(job.folder / "state/node0", launch=7, rank=0) as stranger:
        job.launchers[1].kill()
        job.await_lines("in coupled@[23]", 6)
        job.launchers[0].kill()
        eventually(lambda: "vacant" in job.pset("get", "coupled").stdout)
        assert stranger.id not in stranger.latest(timeout=60)["coupled"]


def test_a_member_of_another_launch_is_waited_out(job):
    start_one_loop(job, "never", program=BIN / "mpi-aborts", ranks=7)
    job.await_lines("in coupled@1", 6)
    with pset.attach(job.folder / "state/node0", launch=7, rank=0) as stranger:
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
    assert job.pset("wait", "--patience=0").returncode == 0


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


def run_one_loop(job, *words):
    return subprocess.run(
        [BIN / "pset", "run", "--dir", job.folder / "state", "--layout", mpi_job.SMALL_LAYOUT,
         "--nodes", "3", *words, BIN / "one-loop-mpi", "coupled", "ocean"],
        env=mpi_job.SETTINGS | os.environ, stdin=subprocess.DEVNULL, capture_output=True,
        text=True, timeout=120)


def test_pset_run_knows_a_program_of_the_library_without_a_flag(job):
    ran = run_one_loop(job, "--mpi", "--spare-nodes", "1", "--label", "--")
    assert (ran.returncode, ran.stderr) == (0, "")
    assert "3: rank 3 of ocean hears 4\n" in ran.stdout


@pytest.mark.parametrize("words", [["--mpi", "--", "env"], ["--"]], ids=["hidden", "no-launcher"])
def test_a_program_that_is_started_in_another_way_is_told_so(job, words):
    ran = run_one_loop(job, *words)
    assert ran.returncode == 1 and "--wrapped" in ran.stderr and "hears" not in ran.stdout


def test_a_job_ends_if_no_wrapper_starts_its_program(job):
    ran = run_one_loop(job, "--mpi", "--wrapped", BIN / "one-loop-mpi", "--", "true")
    assert ran.returncode == 1 and "without calling MPI_Init" in ran.stderr


def test_several_programs_are_refused_since_a_spare_has_no_set(job):
    ran = run_one_loop(job, "--mpi", "--program", "ocean=true", "--")
    assert ran.returncode == 2 and "one program for all ranks" in ran.stderr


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
         mpi_job.OPEN_MPI / "bin" / compiler, *(ROOT / "examples" / source for source in sources),
         "-O2", "-o", program, f"-Wl,-rpath,{libraries}"], check=True, cwd=job.folder,
        env={**os.environ, "PKG_CONFIG_PATH": str(libraries / "pkgconfig"),
             "OMPI_CC": "gcc", "OMPI_FC": "gfortran"})
    if compiler == "mpicc":
        start_one_loop(job, "coupled", "ocean", program=program)
        assert job.await_lines("hears 4", 4)
    else:
        assert job.launch(STEPS, 0, program=program, faults={3: "1 1000 9"}).verdict([3])


def test_a_flag_for_worlds_that_restart_is_refused(job):
    ran = run_one_loop(job, "--mpi", "--restart-on", "any", "--")
    assert ran.returncode == 2 and "--restart-on is for worlds that restart" in ran.stderr
