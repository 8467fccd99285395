"""The last acts of a program with the MPI library. The plays are in endings.c."""

import os
import signal
import subprocess
import sys
import time

import pytest
from harness import BIN, ROOT, eventually, is_running

sys.path.append(str(ROOT / "tests/mpi"))
import mpi_job  # noqa: E402

pytestmark = pytest.mark.skipif(not (BIN / "mpi-endings").exists(), reason="Open MPI 5 is missing")


@pytest.fixture
def play():
    with mpi_job.MpiJob() as job:
        def start(*words, program="mpi-endings", ranks=6, repair="replace", prefix=(),
                  ocean=False, **more):
            (layout := job.folder / "layout.toml").write_text(
                f'set = [{{ name = "coupled", ranks = "0-5", on_failure = "{repair}" }}'
                + (', { name = "ocean", ranks = "0-3" }]' if ocean else "]"))
            return job.start([*prefix, BIN / program, *words], ranks, layout, **more)
        yield start
        print(job.story())


def test_mpi_finalize_runs_the_callbacks_of_mpi_comm_self_in_reverse(play):
    job = play("flush")
    assert job.await_exit() == 0
    assert len(job.find("^flushed ba$")) == 6


def test_work_that_is_done_again_after_mpi_finalize_is_flushed_too(play):
    job = play("finalize_first", ranks=8)
    job.await_lines("^flushed 'ba' in version 1$", 5)
    job.send(3, signal.SIGKILL)
    assert job.await_exit() == 0
    last, = {int(line[1]) for line in job.find(r"^in coupled@(\d+)")} - {1}
    assert len(job.find(f"^flushed 'ba' in version {last}$")) == 6


def test_ranks_that_finalized_with_nothing_to_flush_live_on(play, monkeypatch):
    monkeypatch.setenv("NO_CALLBACKS", "1")
    job = play("finalize_first", repair="shrink")
    job.await_lines("^flushed '' in version 1$", 5)
    job.send(3, signal.SIGKILL)
    assert job.await_exit() == 0 and len(job.find("^flushed '' in version [2-9]$")) == 4


@pytest.mark.parametrize("send", ["bsend", "short", "freed", "finalized"])
def test_a_last_send_arrives_though_its_sender_has_gone_to_meet(play, send):
    job = play(send)
    job.await_lines("^received", 5, unless="WRONG")
    assert job.await_exit() == 0


@pytest.mark.parametrize("when, status",
                         [("abort", 1), ("leave_and_abort", 42), ("end_and_abort", 42)])
def test_an_abort_gives_its_code_and_never_0(play, when, status):
    assert play(when).launchers[0].wait(60) == status


@pytest.mark.parametrize("program", ["mpi-handles-f90", "mpi-handles-f08"])
def test_fortran_learns_which_requests_a_failed_call_has_completed(play, program):
    if not (BIN / program).exists():
        pytest.skip("it needs a Fortran compiler")
    play(program=program).await_lines("^done", 6, unless="WRONG|SIGSEGV|Signal:")


def test_pset_checkpoint_commits_for_the_version_of_the_last_rebuild(play):
    job = play("run", f"echo stamp $PSET_STAMP; {BIN / 'pset'} checkpoint ${{PSET_VERSION}}0")
    for version in 1, 2:
        job.await_lines("^it gave 0", version, unless="^it gave [^0]")
        job.send(2 * version, signal.SIGKILL)
        saved = job.find(r"^in coupled@(\d+)")[6 * version - 6][1]
        job.await_lines(f" from {saved}0$", 6)
    assert len({match[1] for match in job.await_lines(r"^stamp (\w{16})$", 3)}) == 3


def test_rank_0_of_the_launchers_set_gets_the_input(tmp_path):
    (tmp_path / "layout.toml").write_text("""set = [{ name = "ocean", ranks = "0-2" },
        { name = "air", ranks = "3-5" }, { name = "coupled", union = ["air", "ocean"] }]""")
    done = subprocess.run(
        [BIN / "pset", "run", "--mpi", "--nodes", "3", "--layout", "layout.toml", "--",
         BIN / "mpi-endings", "run", f"echo read $(cat); {BIN / 'pset'} end"],
        cwd=tmp_path, env=os.environ | mpi_job.SETTINGS, input="42\n", text=True,
        capture_output=True, timeout=120)
    assert done.returncode == 0 and "read 42" in done.stdout


def writes_by_process(job):
    times = {}
    for match in job.find(r"^process (\d+) writes at (\S+)"):
        times.setdefault(int(match[1]), []).append(float(match[2]))
    return list(times.items())


def expect_one_writer_at_a_time(job):
    eventually(lambda: any(len(times) > 100 for _, times in writes_by_process(job)[1:]))
    (old, last), (_, first) = writes_by_process(job)
    assert first[0] - last[-1] > (0.2 if is_running(old) else 0)


@pytest.mark.parametrize("fault", ["exit", "detach", "replace", "dead"])
def test_a_rank_has_stopped_before_its_successor_begins(play, fault):
    job = play("write", ranks=8)
    job.await_lines("^in coupled@1", 6)
    job.await_spares()
    (job.folder / (fault if fault in ("exit", "detach") else "stay")).touch()
    if fault == "replace":
        job.pset("publish", "replace", "coupled", "2", "spare").check_returncode()
    if fault == "dead":
        job.launchers[1].send_signal(signal.SIGSTOP)
        job.pset("dead", "1").check_returncode()
    expect_one_writer_at_a_time(job)


def test_a_rank_has_stopped_before_its_successor_in_an_inner_set_begins(play, monkeypatch):
    monkeypatch.setenv("MEET_ON", "ocean")
    job = play("write", ranks=8, ocean=True)
    job.await_lines("^in coupled@", 4)
    job.await_spares()
    (job.folder / "stay").touch()
    job.pset("publish", "replace", "ocean", "2", "coupled/4").check_returncode()
    expect_one_writer_at_a_time(job)


def test_an_inner_set_starts_in_its_first_version_though_another_node_is_late(play, monkeypatch):
    monkeypatch.setenv("MEET_ON", "ocean")
    script = 'until [ $PSET_WORLD_RANK -lt 4 -o -e go ]; do sleep 0.1; done; exec "$@"'
    job = play("run", "true", ocean=True, prefix=["sh", "-c", script, "sh"])
    eventually(lambda: "of ocean@1 held" in job.pset("log", "--all").stdout)
    assert "has not ended" in job.pset("wait", "--timeout", "1s").stderr
    (job.folder / "go").touch()
    job.await_lines("^in coupled@1", 4, unless="^in coupled@[2-9]|unable to reach")


@pytest.mark.parametrize("meet_on, words", [("ocean", ["run", "true"]), ("coupled", ["write"])])
def test_a_rank_that_keeps_no_lost_place_may_move_between_sets(play, monkeypatch, meet_on, words):
    monkeypatch.setenv("MEET_ON", meet_on)
    job = play(*words, ocean=True, init=["--node-timeout", "2s"])
    job.await_lines("^in coupled@1", 4)
    job.await_spares()
    job.pset("publish", "replace", "ocean", "2", "coupled/4").check_returncode()
    assert "has not ended" in job.pset("wait", "--timeout", "6s").stderr
    assert len(job.find(r"^rank \d+: pid")) == 6


@pytest.mark.parametrize("fault", ["crash", "drain", "signal"])
def test_no_successor_waits_for_the_lease_of_a_launcher_that_lives(play, fault):
    job = play("run", "true", ranks=8, init=["--node-timeout", "1h"])
    job.await_lines("^in coupled@1", 6)
    job.await_spares()
    {"crash": lambda: job.send(2, signal.SIGKILL), "drain": lambda: job.pset("drain", "1"),
     "signal": job.launchers[1].terminate}[fault]()
    job.await_lines("^in coupled@[2-9]", 6)


def let_leave(job, *ranks):
    for rank in ranks:
        (job.folder / f"leave.{rank}").touch()
    for rank in ranks:
        pid = int(job.await_lines(rf"^rank {rank}: pid (\d+)")[0][1])
        eventually(lambda pid=pid: not is_running(pid))


@pytest.mark.parametrize("repair", ["replace", "shrink"])
@pytest.mark.parametrize("victim, status", [("rank", 128 + signal.SIGKILL), ("launcher", 74)])
def test_a_loss_after_others_have_left_fails_the_job(play, repair, victim, status):
    job = play("leave_by_turns", repair=repair)
    job.await_lines("^in coupled@1", 6)
    let_leave(job, 0, 1)
    job.send(4, signal.SIGKILL) if victim == "rank" else job.launchers.pop().kill()
    eventually(lambda: "crashed" in job.pset("log", "--all").stdout)
    let_leave(job, 2, 3)
    assert job.await_exit() == status


def test_a_launcher_whose_ranks_have_left_waits_for_the_jobs_status(play):
    job = play("leave_by_turns")
    job.await_lines("^in coupled@1", 6)
    let_leave(job, 0, 1)
    with pytest.raises(subprocess.TimeoutExpired):
        job.launchers[0].wait(2)
    let_leave(job, 2, 3, 4, 5)
    assert job.await_exit() == 0


@pytest.mark.parametrize("repair, code, status",
                         [("shrink", 3, 3), ("shrink", 0, 1), ("replace", 0, 1)])
def test_a_job_fails_whose_ranks_all_exit_without_leaving(play, repair, code, status):
    assert play("exit", code, repair=repair).await_exit() == status


@pytest.mark.parametrize("trouble, status", [("kill -ILL $$", 132), ("export LACKS_INPUT=1", 3)])
def test_a_spare_node_whose_ranks_keep_crashing_only_leaves(play, trouble, status):
    script = f'[ $PSET_WORLD_RANK -lt 6 ] || {trouble}; exec "$@"'
    job = play("run", "true", ranks=8, prefix=["sh", "-c", script, "sh"])
    assert job.launchers.pop().wait(120) == status
    job.await_lines("^in coupled@1", 6)
    job.pset("end")
    assert job.await_exit() == 0


class EvictedAsFrozen(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=EvictedAsFrozen,
                   reason="the daemon takes pset's own stop for a freeze")
def test_ranks_keep_their_places_while_their_launcher_is_starved(play):
    job = play("run", "true", init=["--process-timeout", "2s"])
    job.await_lines("^in coupled@1", 6)
    job.launchers[1].send_signal(signal.SIGSTOP)
    for _ in range(100):
        time.sleep(0.2)
        if "froze" in job.pset("log", "--all").stdout:
            raise EvictedAsFrozen
