"""Launchers that are asked to leave take no checkpoint along, on disk or in memory."""

import os
import shutil
import signal
import subprocess
import sys

import pytest
from harness import BIN, ROOT, eventually, has_exited
from launched_nodes import TWO_RANKS, Nodes, loading_everywhere

TERMINATED = 128 + signal.SIGTERM
FOUR_RANKS = '[[set]]\nname = "coupled"\nranks = "0-3"\n'

# Rank 0 signals its own launcher a moment after rank 1 has gone, and then saves.
SAVING_LATE = f"""
[ $PSET_WORLD_RANK = 0 ] || {{ exec 3>alive; echo began; exec sleep 600; }}
trap 'echo asked; until [ -e go ]; do sleep 0.05; done
      {BIN}/pset checkpoint 7; echo committed $?; exit' TERM
exec 3<alive; echo began; read -u 3
read -t 0.5 <>alive; read launcher <launcher; kill $launcher
while :; do sleep 0.05; done
"""


def test_ranks_that_are_signalled_last_write_and_commit_their_checkpoint(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin("--node-timeout=10m")
    os.mkfifo(nodes.folder / "alive")
    nodes.launch_all("--grace=10m", "bash", "-c", SAVING_LATE)
    (nodes.folder / "launcher").write_text(f"{nodes.launchers[1].pid}\n")
    nodes.await_words("began", 2)
    nodes.launchers[2].terminate()
    nodes.await_words("asked")
    with pytest.raises(subprocess.TimeoutExpired):
        nodes.launchers[2].wait(1)  # for it to leave, if it would
    (nodes.folder / "go").touch()
    assert [nodes.status_of(node) for node in (1, 2)] == [TERMINATED, TERMINATED]
    assert "committed 0" in nodes.output()


def test_a_signal_that_kills_a_rank_before_it_reaches_the_launchers_costs_no_checkpoint(
        make_cluster):
    nodes = Nodes(make_cluster(), 2).begin("--node-timeout=10m")
    nodes.launch_all("--grace=10m", "bash", "-c", f"""[ $PSET_RESTARTS = 0 ] || exec sleep 600
        [ $PSET_WORLD_RANK = 0 ] || {{ ln -s $$ first; echo began; exec sleep 600; }}
        trap '{BIN}/pset checkpoint 7; echo committed $?; exit' TERM
        echo began; while :; do sleep 0.05; done""")
    nodes.await_words("began", 2)
    os.kill(int(os.readlink(nodes.folder / "first")), signal.SIGTERM)
    with pytest.raises(subprocess.TimeoutExpired):
        nodes.launchers[2].wait(1)  # for the world to end, if it would
    send_away(nodes, 1, 2)
    assert "committed 0" in nodes.output().splitlines()


def test_a_rank_that_alone_is_killed_by_sigterm_restarts_its_world(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin().launch_all("sh", "-c", """
        [ $PSET_RESTARTS = 0 ] || exit 0; [ $PSET_WORLD_RANK = 0 ] || kill $$; exec sleep 600""")
    assert nodes.status_of(1) == 0
    assert "was killed by SIGTERM" in nodes.output()


def launch_until_go_ends_the_job(cluster, prelude=""):
    """Returns the nodes, and rank 1's pid."""
    nodes = Nodes(cluster, 2).begin("--node-timeout=10m")
    nodes.launch_all("--grace=10m", sys.executable, "-uc", f"""if True:
        import os, signal, time, pset
        me = pset.attach(role=pset.Role.OBSERVER)
        {prelude}
        if os.environ["PSET_WORLD_RANK"] == "1":
            os.symlink(str(os.getpid()), "victim")
        print("began")
        while not os.path.exists("go"):
            time.sleep(0.02)
        me.end(0)""")
    nodes.await_words("began", 2)
    return nodes, int(os.readlink(nodes.folder / "victim"))


@pytest.mark.parametrize("targets", ["rank", "launcher", "rank launcher"])
def test_a_rank_that_sigterm_kills_just_before_pset_end_fails_the_job(make_cluster, targets):
    nodes, victim = launch_until_go_ends_the_job(make_cluster())
    for target in targets.split():
        os.kill(victim if target == "rank" else nodes.launchers[2].pid, signal.SIGTERM)
        eventually(lambda: has_exited(victim))
        with pytest.raises(subprocess.TimeoutExpired):
            nodes.launchers[2].wait(0.5)  # for it to see that death before the end
    (nodes.folder / "go").touch()
    assert [nodes.status_of(node) for node in (1, 2)] == [TERMINATED, TERMINATED]
    assert targets != "rank" or "rank 1 was killed by SIGTERM" in nodes.output()


def test_ranks_that_finish_in_their_grace_give_the_job_their_signal(make_cluster):
    nodes, _ = launch_until_go_ends_the_job(
        make_cluster(), 'signal.signal(signal.SIGTERM, lambda *_: open("go", "w"))')
    send_away(nodes, 2)
    assert nodes.status_of(1) == TERMINATED


def test_a_rank_that_answers_sigterm_with_0_just_before_pset_end_has_not_finished(make_cluster):
    nodes, victim = launch_until_go_ends_the_job(
        make_cluster(), "signal.signal(signal.SIGTERM, lambda *_: os._exit(0))")
    nodes.launchers[2].terminate()
    eventually(lambda: has_exited(victim))
    (nodes.folder / "go").touch()
    assert nodes.status_of(1) != 0, "the job has succeeded"


KEEPING = "--keep=1M", "--grace=10m", "sh", "-c", f"""
    [ $PSET_RESTARTS = 0 ] || exec echo rank $PSET_WORLD_RANK finds $(cat $PSET_KEEP/last/state)
    echo state $PSET_WORLD_RANK >$PSET_KEEP/next/state; {BIN}/pset keep 10; exec sleep 600"""


def start_keeping(cluster, count, ranks):
    nodes = Nodes(cluster, count)
    nodes.begin(layout=f'[[set]]\nname = "coupled"\nranks = "0-{ranks - 1}"\n').launch_all(*KEEPING)
    nodes.expect(lambda: "committed checkpoint 10" in nodes.pset("log", "--all"))
    nodes.await_spares(count - ranks)
    return nodes


def send_away(nodes, *leavers):
    for node in leavers:
        nodes.launchers[node].terminate()
    assert {nodes.status_of(node) for node in leavers} == {TERMINATED}


def check_every_rank_finds_its_state(nodes, ranks):
    assert nodes.status_of(1) == 0
    for rank in range(ranks):
        nodes.await_words(f"rank {rank} finds state {rank}")


def test_partners_that_leave_hand_over_their_copies_though_no_world_can_start(make_cluster):
    nodes = start_keeping(make_cluster(), 4, ranks=4)
    send_away(nodes, 1, 3)
    for node in 1, 3:
        nodes.launch(node, *KEEPING)
    check_every_rank_finds_its_state(nodes, 4)


def test_a_spare_that_was_never_in_a_world_takes_copies_and_hands_them_on(make_cluster):
    nodes = start_keeping(make_cluster(), 4, ranks=3)
    send_away(nodes, 1, 2, 3)
    nodes.launch(1, *KEEPING)
    nodes.expect(lambda: nodes.job.status(1)["processes"] == 2)
    send_away(nodes, 4)
    for node in 2, 3:
        nodes.launch(node, *KEEPING)
    check_every_rank_finds_its_state(nodes, 3)


def test_ranks_that_are_signalled_over_a_node_timeout_late_write_their_checkpoint(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin().launch_all("--grace=10m", "bash", "-c", """
        [ $PSET_WORLD_RANK = 0 ] || { echo began; exec sleep 600; }
        trap 'echo saved; exit' TERM; ln -s $$ saver; echo began; while :; do sleep 0.05; done""")
    nodes.await_words("began", 2)
    nodes.launchers[2].terminate()
    eventually(lambda: has_exited(int(os.readlink(nodes.folder / "saver"))))
    nodes.launchers[1].terminate()
    nodes.status_of(1)
    assert "saved" in nodes.output().splitlines(), "nothing was saved"


def test_a_signal_to_one_launcher_lets_the_world_commit_and_go_on_with_a_spare(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin().launch_all("--grace=10m", "bash", "-c", f"""
        [ $PSET_RESTARTS = 0 ] || exec echo it finds $PSET_CHECKPOINT
        [ $PSET_WORLD_RANK = 0 ] || {{ echo began; exec sleep 600; }}
        trap 'sleep 3; {BIN}/pset checkpoint 7; exit 0' TERM
        echo began; while :; do sleep 0.05; done""")
    nodes.await_words("began", 2)
    nodes.await_spares(1)
    send_away(nodes, 2)
    assert nodes.status_of(1) == 0 and nodes.output().count("it finds 7") == 2


def test_pset_end_gives_no_0_for_ranks_that_a_finished_launchers_signal_has_stopped(make_cluster):
    """Rank 0's launcher has no rank left, and passes its signal on since it has an open seal."""
    nodes = Nodes(make_cluster(), 2).begin()
    nodes.launch_all("--grace=10m", "--keep=64K", sys.executable, "-uc", f"""if True:
        import os, signal, pset
        if os.environ["PSET_WORLD_RANK"] == "0":
            open(os.environ["PSET_KEEP"] + "/next/state", "w").close()
            os.execl("{BIN}/pset", "pset", "keep", "1")
        else:
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
            me = pset.attach(role=pset.Role.OBSERVER)
            print("began")
            signal.sigwait([signal.SIGTERM])
            me.end(0)""")
    nodes.await_words("began")
    nodes.expect(lambda: "node 0 has no rank left" in nodes.pset("log", "--all"))
    nodes.launchers[1].terminate()
    assert nodes.status_of(2) == TERMINATED


ASKING_FOR_A_REQUEUE = "--grace=10m", "bash", "-c", f"""[ $PSET_RESTARTS = 0 ] || exit 0
    if [ $PSET_WORLD_RANK = 0 ]; then
      trap 'while [ -e /proc/$(readlink first) ]; do sleep 0.05; done
            {BIN}/pset checkpoint 7; echo committed $?; exit 1' TERM
    else
      ln -s $$ first; trap 'exit 75' TERM
    fi
    echo began; while :; do sleep 0.05; done"""


@pytest.mark.parametrize("first", ["launchers", "rank"])
def test_an_exit_with_75_ends_a_job_whose_launchers_are_all_signalled(make_cluster, first):
    nodes = Nodes(make_cluster(), 2).begin("--node-timeout=10m").launch_all(*ASKING_FOR_A_REQUEUE)
    nodes.await_words("began", 2)
    if first == "rank":
        os.kill(rank := int(os.readlink(nodes.folder / "first")), signal.SIGTERM)
        eventually(lambda: has_exited(rank))
    send_away(nodes, 1, 2)
    assert "committed 0" in nodes.output().splitlines()
    assert nodes.job.pset(1, "wait", "--patience", "0", "--timeout", "10s").returncode == 75


def test_a_programs_75_counts_though_the_signal_has_killed_its_wrapper(make_cluster, compile_mpi):
    model = compile_mpi("mpich", """#include <mpi.h>
        #include <signal.h>
        #include <stdio.h>
        #include <unistd.h>
        static volatile sig_atomic_t is_asked;
        static void ask(int number) { is_asked = number; }
        int main(void) {
          const pid_t wrapper = getppid();
          MPI_Init(0, 0);
          signal(SIGTERM, ask);
          puts("began");
          fflush(stdout);
          while (!is_asked || kill(wrapper, 0) == 0) usleep(10000);
          MPI_Finalize();
          return 75;
        }""")
    nodes = Nodes(make_cluster(), 2).begin("--node-timeout=10m")
    nodes.launch_all("--grace=10m", "sh", "-c", f"{model}; echo done").await_words("began", 2)
    send_away(nodes, 1, 2)
    assert nodes.job.pset(1, "wait", "--id", nodes.job.id, "--timeout", "10s").returncode == 75


def test_an_exit_with_75_at_one_launchers_signal_ends_no_job(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin().launch_all(*ASKING_FOR_A_REQUEUE)
    nodes.await_words("began", 2)
    nodes.await_spares(1)
    send_away(nodes, 2)
    assert nodes.status_of(1) == 0


def hasty(words, grace="3s"):
    return [word.replace("--grace=10m", f"--grace={grace}") for word in words]


def check_the_next_world_has_a_checkpoint(nodes, ranks):
    nodes.await_words(" finds", ranks)
    for rank in range(ranks):
        assert f"rank {rank} finds state {rank}" in nodes.output(), "the checkpoint is lost"


def test_partners_that_leave_while_out_of_touch_hand_over_their_copies(make_cluster):
    nodes = Nodes(make_cluster(), 5).begin(layout=FOUR_RANKS)
    for node in 1, 2, 3, 4:
        nodes.launch(node, *hasty(KEEPING, "2s"))
    nodes.expect(lambda: "committed checkpoint 10" in nodes.pset("log", "--all"))
    nodes.job.kill(1, 3)
    nodes.expect(lambda: nodes.job.status(5).get("processes") == 2)
    send_away(nodes, 1, 3)
    for node in 1, 3:
        nodes.job.start(node)
        nodes.launch(node, *hasty(KEEPING, "2s"))
    check_the_next_world_has_a_checkpoint(nodes, 4)


def test_partners_that_leave_beside_a_silent_launcher_hand_over_their_copies(make_cluster):
    nodes = Nodes(make_cluster(), 4).begin("--process-timeout=10m", layout=FOUR_RANKS)
    nodes.launch_all(*hasty(KEEPING))
    nodes.expect(lambda: "committed checkpoint 10" in nodes.pset("log", "--all"))
    nodes.launchers[2].send_signal(signal.SIGSTOP)
    try:
        send_away(nodes, 1, 3)
    finally:
        nodes.launchers[2].send_signal(signal.SIGCONT)
    for node in 1, 3:
        nodes.launch(node, *hasty(KEEPING))
    check_the_next_world_has_a_checkpoint(nodes, 4)


def test_partners_that_leave_hand_over_their_copies_to_nodes_that_have_finished(make_cluster):
    finishing = [word.replace("exec sleep", "case $PSET_WORLD_RANK in 1|3) exit; esac; exec sleep")
                 for word in hasty(KEEPING)]
    nodes = Nodes(make_cluster(), 4).begin(layout=FOUR_RANKS).launch_all(*finishing)
    nodes.expect(lambda: "committed checkpoint 10" in nodes.pset("log", "--all"))
    send_away(nodes, 1, 3)
    for node in 1, 3:
        nodes.launch(node, *finishing)
    check_the_next_world_has_a_checkpoint(nodes, 4)


@pytest.mark.parametrize("commit", ["settled", "under-way"])
@pytest.mark.parametrize("stayers", ["spares", "members"])
def test_partners_that_leave_while_most_disks_hang_hand_over_their_copies(
        make_cluster, preload, stayers, commit):
    count, ranks, partners = (5, 2, (1, 2)) if stayers == "spares" else (4, 4, (1, 3))
    nodes = Nodes(make_cluster(), count)
    plain = nodes.job.env
    nodes.job.env = plain | preload((ROOT / "tests/system/faulty_disk.c").read_text())
    nodes.begin(layout=TWO_RANKS if ranks == 2 else FOUR_RANKS).job.env = plain
    command = [word.replace("exec sleep", f"""until [ -e go ]; do sleep 0.05; done
        echo state $PSET_WORLD_RANK >$PSET_KEEP/next/state; {BIN}/pset keep 11; echo sealed
        exec sleep""") for word in hasty(KEEPING)]
    nodes.launch_all(*command)
    nodes.expect(lambda: "committed checkpoint 10" in nodes.pset("log", "--all"))
    nodes.await_spares(count - ranks)
    for node in partners:
        nodes.job.await_latest(node)
    faults = [nodes.job.dir(node).with_suffix(".unsynced") for node in (1, 2, 3)]
    for fault in faults:
        fault.touch()
    if commit == "under-way":  # it takes effect when the disks are back, and outdates the first
        (nodes.folder / "go").touch()
        nodes.await_words("sealed", ranks)
    send_away(nodes, *partners)
    for fault in faults:
        fault.unlink()
    for node in partners if stayers == "members" else ():
        nodes.launch(node, *command)
    check_the_next_world_has_a_checkpoint(nodes, ranks)


def test_a_spare_whose_node_has_a_new_seat_takes_copies(make_cluster):
    nodes = Nodes(make_cluster(), 4).begin()
    for node in 1, 2, 3:
        nodes.launch(node, *hasty(KEEPING))
    nodes.expect(lambda: "committed checkpoint 10" in nodes.pset("log", "--all"))
    nodes.await_spares(1)
    nodes.job.kill(3)
    nodes.await_spares(0)
    nodes.pset("retire", "--force", 2)
    shutil.rmtree(nodes.job.dir(3))
    nodes.job.start(3, "--reinstate")
    nodes.await_spares(1)
    send_away(nodes, 1, 2)
    nodes.launch(1, *hasty(KEEPING))
    check_the_next_world_has_a_checkpoint(nodes, 2)


def test_a_spare_that_took_copies_without_its_daemon_hands_them_on(make_cluster):
    nodes = Nodes(make_cluster(), 4).begin("--process-timeout=10m")
    command = [word.replace("echo state", "until [ -e go ]; do sleep 0.05; done; echo state")
               for word in hasty(KEEPING)]
    for node in 1, 2, 4:
        nodes.launch(node, *command)
    nodes.await_spares(1)
    nodes.job.await_latest(3)
    nodes.launch(3, *command)
    nodes.await_spares(2)
    (nodes.folder / "go").touch()
    nodes.expect(lambda: "committed checkpoint 10" in nodes.pset("log", "--all"))
    nodes.job.kill(3, 1, 2)
    send_away(nodes, 1, 2)
    send_away(nodes, 3)
    for node in 1, 2, 3:
        nodes.job.start(node)
    nodes.launch(1, *command)
    check_the_next_world_has_a_checkpoint(nodes, 2)


def test_leavers_hand_over_more_than_the_others_shares(make_cluster):
    full = [word.replace("=1M", "=8") for word in hasty(KEEPING)]
    nodes = Nodes(make_cluster(), 5).begin(layout=FOUR_RANKS.replace("0-3", "0-4"))
    nodes.launch_all(*full).expect(lambda: "committed checkpoint" in nodes.pset("log", "--all"))
    send_away(nodes, 1, 2, 3, 4)
    for node in 1, 2, 3, 4:
        nodes.launch(node, *full)
    check_the_next_world_has_a_checkpoint(nodes, 5)


def test_the_status_shows_no_checkpoint_that_was_given_up(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin()
    command = "--keep=1M", "sh", "-c", f"""[ $PSET_RESTARTS = 0 ] || echo it finds $PSET_KEPT
        [ $PSET_RESTARTS != 0 ] || {{ {BIN}/pset checkpoint 3; {BIN}/pset keep 10; }}
        exec sleep 600"""
    nodes.launch_all(*command)
    nodes.expect(lambda: "checkpoint 10" in " ".join(nodes.pset("status").split()))
    for launcher in nodes.launchers.values():
        launcher.kill()
        launcher.wait()
    nodes.launch_all(*command).await_words(" finds", 2)
    nodes.expect(lambda: "checkpoint 3" in " ".join(nodes.pset("status").split()))


def launch_ranks_that_end_the_job(cluster, last_step_of_rank_1: str, compiler: str = "mpicc.mpich",
                                  slots: int = 1, last_step: str = "MPI_Finalize()",
                                  ranks: int = 2) -> Nodes:
    nodes = Nodes(cluster, ranks // slots).begin(layout=TWO_RANKS if ranks == 2 else FOUR_RANKS)
    subprocess.run([compiler, "-xc", "-", "-o", nodes.folder / "model", "-I", ROOT / "include",
                    "-L", BIN.parent / "lib", f"-Wl,-rpath,{BIN.parent}/lib", "-lpset",
                    f"-DLAST_STEP={last_step_of_rank_1}", f"-DOTHERS_STEP={last_step}"],
                   check=True, text=True, input="""#include <mpi.h>
        #include <pset.h>
        #include <signal.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <unistd.h>
        int main(void) {
          int rank;
          pset_process* me;
          pset_options options = PSET_OPTIONS_INIT;
          options.role = PSET_ROLE_OBSERVER;
          MPI_Init(0, 0);
          MPI_Comm_rank(MPI_COMM_WORLD, &rank);
          if (rank == 0 && !pset_attach(&options, PSET_FOREVER, &me))
            pset_end(me, 0, "", PSET_FOREVER);
          MPI_Barrier(MPI_COMM_WORLD);
          puts("ended");
          fflush(stdout);
          if (rank == 1) sleep(1), LAST_STEP;
          return OTHERS_STEP;
        }""")
    nodes.launch_all("--grace=1s", "./model", slots=slots)
    nodes.await_words("ended", ranks)
    return nodes


def test_a_death_after_pset_end_keeps_no_rank_in_mpi_finalize(make_cluster):
    nodes = launch_ranks_that_end_the_job(make_cluster(), "raise(SIGKILL)")
    assert nodes.status_of(1) == 128 + signal.SIGKILL


@pytest.mark.parametrize("slots", [1, 2], ids=["apart", "together"])
@pytest.mark.parametrize("compiler", ["mpicc.mpich", "mpicc.openmpi"])
def test_an_early_exit_after_pset_end_keeps_no_rank_in_mpi_finalize(make_cluster, compiler, slots):
    nodes = launch_ranks_that_end_the_job(make_cluster(), "exit(0)", compiler, slots)
    if (compiler, slots) == ("mpicc.openmpi", 2):  # the only PMIx server ends the fence by itself
        assert nodes.status_of(1) == 0
        return
    assert nodes.status_of(1) == 1
    assert "wait in MPI for ranks that are gone" in nodes.output()


def test_open_mpi_finalizes_without_a_rank_whose_neighbour_does(make_cluster):
    """Rank 0 comes to MPI_Finalize well after rank 1, on its node, has gone."""
    nodes = launch_ranks_that_end_the_job(
        make_cluster(), "exit(0)", "mpicc.openmpi", slots=2, ranks=4,
        last_step='(sleep(rank ? 0 : 3), MPI_Finalize(), puts("written") < 0)')
    assert nodes.status_of(1) == 0 and nodes.output().count("written") == 3


def test_a_slow_writer_outlasts_an_early_exit_if_neither_calls_mpi_finalize(make_cluster):
    nodes = launch_ranks_that_end_the_job(make_cluster(), "exit(0)",
                                          last_step='sleep(6) + (puts("written") < 0)')
    assert nodes.status_of(1) == 0 and "written" in nodes.output()


def test_a_rank_has_its_files_until_it_dies_with_its_launcher(make_cluster, tmp_path, preload):
    """pset's SIGKILL waits while there is a gate."""
    slow = preload(r"""#include <signal.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int kill(pid_t pid, int signal) {
          while (signal == SIGKILL && access("%s/gate", F_OK) == 0) usleep(1000);
          return syscall(SYS_kill, pid, signal);
        }""" % tmp_path)
    nodes = Nodes(make_cluster(), 2).begin("--node-timeout=10m")
    nodes.launch_all("--keep=1M", "sh", "-c", """echo $PSET_KEEP >keep$PSET_WORLD_RANK
                     echo $$ >pid$PSET_WORLD_RANK; echo began; exec sleep 600""",
                     prefix=loading_everywhere(slow))
    nodes.await_words("began", 2)
    keep, rank = ((nodes.folder / name).read_text().strip() for name in ("keep0", "pid0"))
    assert os.path.isdir(keep)
    (gate := tmp_path / "gate").touch()
    try:
        nodes.launchers[1].kill()
        nodes.launchers[1].wait()
        assert os.path.isdir(keep) or has_exited(int(rank)), "its files have gone"
    finally:
        gate.unlink()
