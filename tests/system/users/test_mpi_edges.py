"""Calls that plain Open MPI gets wrong at a fault, or beside a poll.

The plays are in edges.c and window_plays.c.
"""

import fcntl
import random
import signal
import sys

import pytest
from harness import BIN, ROOT, eventually

sys.path.append(str(ROOT / "tests/mpi"))
import mpi_job  # noqa: E402

pytestmark = pytest.mark.skipif(not (BIN / "mpi-edges").exists(), reason="Open MPI 5 is missing")


def play(name, slots=6, program="mpi-edges", wrapper=()):
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        job.start([*wrapper, BIN / program, name], mpi_job.SMALL_MEMBERS, mpi_job.SMALL_LAYOUT,
                  slots=slots)
        job.await_lines("^done", mpi_job.SMALL_MEMBERS, unless="WRONG|Signal:|makes way")


def play_on_window(name, slots):
    play(name, slots, "mpi-window-plays")


@pytest.mark.parametrize("call", ["sendrecv", "sendrecv_replace"])
def test_a_failed_exchange_at_a_grids_edge_returns_an_error(call):
    play(call)


def test_a_failed_exchange_leaves_no_receive_open():
    play("late_message")


def test_a_message_that_comes_before_its_communicator_is_not_lost():
    play("early_messages")


@pytest.mark.parametrize("kind", ["idups", "inter_idups"])
def test_a_poll_beside_an_idup_mixes_no_collectives(kind):
    play(kind)


def test_a_collective_write_succeeds_only_with_every_ranks_part():
    play("file_with_hole")


def test_a_collective_write_fails_for_all_if_one_rank_has_no_room():
    play("file_without_room")


@pytest.mark.parametrize("lack", ["room", "resources"])
def test_no_write_to_a_ranks_own_file_succeeds_in_part(lack):
    play(f"own_file_without_{lack}")


def test_a_failed_mpi_waitall_leaves_no_read_of_a_file_open():
    play("voided_read")


def test_a_split_read_of_a_file_does_not_outlast_the_rebuild():
    play("voided_split_read")


def test_a_read_past_the_end_of_a_file_ends_and_holds_up_no_rebuild():
    play("past_the_end")


def test_a_thread_that_keeps_writing_its_own_file_holds_up_no_rebuild():
    play("writer")


def test_a_rebuild_runs_no_callback_of_an_attribute_of_mpi_comm_self():
    play("hook")


def test_a_write_is_judged_by_its_size_in_the_files_representation():
    play("file_of_longs")


def test_a_close_that_deletes_a_shared_file_succeeds_for_all():
    play("scratch_file")


def test_a_close_that_a_rank_misses_fails_and_closes_the_file():
    play("close")


def test_a_short_send_fails_on_a_revoked_communicator():
    play("short_sends")


def test_a_new_version_in_the_making_of_a_shared_window_is_an_error():
    play_on_window("window", slots=6)


def test_mpi_finalize_does_not_wait_for_ranks_that_never_were():
    play("finalize")


def test_a_message_on_the_world_ends_the_job_with_the_reason():
    with mpi_job.MpiJob() as job:
        job.start([BIN / "mpi-edges", "world"], mpi_job.SMALL_MEMBERS, mpi_job.SMALL_LAYOUT)
        assert job.await_exit() == 70
        assert job.find("MPI_COMM_WORLD can't carry messages") and not job.find("^done")


def test_requests_that_are_started_together_fail_on_a_revoked_communicator():
    play("start_all")


@pytest.mark.parametrize("kind", ["no_messages", "shared_file", "own_file"])
def test_a_collective_succeeds_only_until_the_revocation(kind):
    play(kind)


def test_a_wish_for_romio_takes_no_guard_away(monkeypatch):
    monkeypatch.setenv("OMPI_MCA_io", "romio341")
    play("file_without_room")


@pytest.mark.parametrize("mode", ["plain", "atomic"])
def test_a_new_version_ends_a_wait_for_a_files_lock(monkeypatch, mode):
    """This process stands for a stopped rank that holds the locks."""
    monkeypatch.setenv("OMPI_MCA_fs_ufs_lock_algorithm", "2")  # as on NFS
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        (job.folder / mode).touch()
        job.start([BIN / "mpi-edges", "lock"], 6, mpi_job.SMALL_LAYOUT)
        job.await_lines("^opened", 6)
        data, shared_pointer = job.folder.glob("data*")
        for path in data, shared_pointer:
            fcntl.lockf(job.enter_context(path.open("a")), fcntl.LOCK_EX)
        (job.folder / "locked").touch()
        job.await_lines("^begins", 6)
        job.pset("restart").check_returncode()
        job.await_lines("^done", 6, unless="WRONG|Signal:|replacing")
        assert (job.folder / "data").stat().st_size == 0


def test_calls_on_a_window_end_at_a_death_and_succeed_only_with_their_data():
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        mpi_job.start_for_kills(job, [BIN / "mpi-windows"])
        mpi_job.kill_in_each_version(job, 12, random.Random(1))
        assert not job.find("makes way|Signal:")


def test_a_rank_survives_the_death_of_one_to_which_its_window_owes_a_reply():
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        preload = f"LD_PRELOAD={BIN.parent / 'lib/libstalled_replies.so'}"
        mpi_job.start_for_kills(job, ["env", preload, BIN / "mpi-windows"])
        job.await_lines("in coupled@1$", mpi_job.SMALL_MEMBERS)
        job.await_lines("^a reply is queued", 1)
        job.await_spares()
        job.send("0", signal.SIGKILL)
        job.await_lines("^rank [2-5]: .* in coupled@[2-9]$", 4, unless="WRONG|Signal:|makes way")


def test_no_transfer_to_a_window_outlasts_a_rebuild():
    play_on_window("open_transfer", slots=1)


@pytest.mark.parametrize("call", ["rget", "rget_of_the_dead", "rget_accumulate"])
def test_a_read_of_a_window_fails_at_a_death_unless_it_has_its_data(call):
    play_on_window(f"death_in_{call}", slots=2)


@pytest.mark.parametrize("call", ["wait", "test", "start", "lock", "lock_shared"])
def test_a_death_interrupts_a_wait_for_a_windows_epoch(call):
    play_on_window(f"epoch_{call}", slots=2)


@pytest.mark.parametrize("call", ["wait", "test", "start", "lock", "lock_shared", "sync"])
def test_a_new_version_interrupts_a_wait_for_a_windows_epoch(call):
    play_on_window(f"version_in_{call}", slots=2)


@pytest.mark.parametrize("call", ["wait", "test", "start", "lock", "lock_all", "sync", "flush",
                                  "rget", "relock"])
def test_a_new_version_interrupts_a_wait_on_a_shared_window(call):
    play_on_window(f"shared_{call}", slots=6)


@pytest.mark.parametrize("event", ["end", "late_end", "leave", "anothers_leave", "rebuild"])
def test_a_windows_memory_can_be_read_while_no_rebuild_is_due(event):
    play_on_window(f"after_{event}", slots=6)


@pytest.mark.xfail(reason="to the other ranks, a loss that shrinks a set looks like a leave",
                   match="Error: all wait for the rank that spins")
def test_a_death_that_shrinks_the_set_interrupts_a_spin_on_a_window():
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        layout = job.folder / "shrinking.toml"
        layout.write_text(mpi_job.SMALL_LAYOUT.read_text().replace(
            "ranks =", 'on_failure = "shrink", ranks ='))
        job.start([BIN / "mpi-window-plays", "epoch_sync"], 6, layout)
        job.await_lines("replacing this node's ranks")
        job.pset("wait", "--timeout", "5s")
        assert job.find("^done"), "all wait for the rank that spins"


@pytest.mark.xfail(reason="it looks like a rank that reads its results",
                   match="Error: the job waits for the rank that spins")
def test_the_jobs_end_interrupts_a_spin_on_a_shared_window():
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        job.start([BIN / "mpi-window-plays", "spin_across_the_end"], 6, mpi_job.SMALL_LAYOUT,
                  slots=6)
        job.await_lines("^done", 5, unless="WRONG|Signal:")
        assert job.await_last_line(5), "the job waits for the rank that spins"


def test_a_wait_for_a_leavers_lock_on_a_shared_window_fails_and_costs_no_rank():
    play_on_window("leavers_lock", slots=6)


def test_a_shared_window_can_be_closed_after_the_revocation():
    play_on_window("tidy_up", slots=6)


@pytest.mark.parametrize("slots", [2, 6])
def test_a_window_that_is_freed_without_a_peer_gives_an_error_and_ends_nobody(slots):
    play_on_window("free_alone", slots)


@pytest.mark.parametrize("way", ["leave", "end"])
def test_a_program_that_has_finished_frees_its_windows_without_an_error(way):
    play_on_window(f"free_at_{way}", slots=2)


def test_a_death_interrupts_a_long_wait_for_a_windows_lock(monkeypatch):
    monkeypatch.setenv("OMPI_MCA_osc_rdma_buffer_size", "256")  # so that it is soon full
    play_on_window("contended_lock", slots=2)


def test_a_window_that_is_freed_amid_a_transfer_stays_until_the_rebuild():
    play_on_window("free", slots=1)


def test_a_slow_transfer_to_a_window_costs_no_rank_at_a_rebuild():
    play_on_window("slow_transfer", slots=1)


def test_a_restart_amid_a_slow_read_of_a_window_costs_no_rank():
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        job.start([BIN / "mpi-window-plays", "slow_read"], 6, mpi_job.SMALL_LAYOUT, slots=1,
                  init=["--process-timeout", "3s"])
        job.await_lines("^reading")
        job.pset("restart").check_returncode()
        job.await_lines("^done", 6, unless="WRONG|Signal:|makes way|hung")


def test_a_window_can_be_freed_after_a_death_has_cut_a_long_read(monkeypatch):
    # These spoil all memory that is freed.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0:glibc.malloc.perturb=165")
    play_on_window("cut", slots=1)


def test_a_poll_beside_the_close_of_a_connection_with_long_reads_hangs_no_rank():
    play("cut", 1, "mpi-window-plays", ["env", f"LD_PRELOAD={BIN.parent / 'lib/libslow_close.so'}"])


@pytest.mark.xfail(reason="only a closed TCP connection ends a transfer",
                   match="Failed: pset: this rank makes way for a spare")
def test_a_read_from_the_window_of_a_neighbour_that_has_left_ends():
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        job.start([BIN / "mpi-window-plays", "leaver"], 6, mpi_job.SMALL_LAYOUT)
        job.await_lines("^the read has ended", unless="WRONG|Signal:|makes way")


def test_a_freed_window_outlasts_the_rebuild_of_another_handle():
    play_on_window("second_handle", slots=1)


def test_a_rank_whose_poll_is_held_up_in_a_rebuild_keeps_its_place():
    play_on_window("slow_poll", slots=1)


@pytest.mark.xfail(reason="it looks like a poll that a debugger holds up",
                   match="Error: all wait for the rank that is stuck")
def test_a_rank_whose_poll_never_returns_in_a_rebuild_makes_way():
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        job.start([BIN / "mpi-window-plays", "endless_poll"], 6, mpi_job.SMALL_LAYOUT, slots=1)
        eventually(lambda: "lacks 1 rank" in job.pset("status").stdout)
        job.pset("wait", "--timeout", "20s")
        assert job.find("makes way"), "all wait for the rank that is stuck"
        job.await_lines("^done", 6, unless="WRONG|Signal:")
        assert len(job.find("makes way")) == 1


@pytest.mark.xfail(reason="it looks like a rank that waits for its own thread's long work",
                   match="Error: all wait for the rank that polls")
def test_a_rank_that_polls_its_own_communicator_for_ever_makes_way():
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        job.start([BIN / "mpi-edges", "stuck_in_own_iprobe"], 6, mpi_job.SMALL_LAYOUT)
        job.await_lines("replacing this node's ranks")
        job.pset("wait", "--timeout", "20s")
        assert job.find("makes way"), "all wait for the rank that polls"


def test_messages_that_no_revocation_ends_do_not_put_off_a_restart():
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        job.start([BIN / "mpi-edges", "chat"], 6, mpi_job.SMALL_LAYOUT)
        job.await_lines("^begins", 6)
        job.pset("restart").check_returncode()
        job.await_lines("did not come to pset_mpi_rebuild", unless="WRONG|Signal:")
