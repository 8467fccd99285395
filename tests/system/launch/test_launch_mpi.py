"""An unmodified MPI program under pset launch, with each MPI library."""

import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import eventually, is_running
from test_shortage import ran_in_own_network


def shared_files(pid):
    maps = Path(f"/proc/{pid}/maps").read_text()
    return set(map(Path, re.findall(r" (/dev/shm/\S+)$", maps, re.MULTILINE)))


def test_a_world_lives_through_a_killed_rank_and_a_lost_node(start_world, probe):
    world = start_world("--spare-nodes", 1,
                        program=["sh", "-c", f"exec 3>log 4>&3; {probe} .; exit $?"])
    first = world.ranks()
    assert {(rank["size"], rank["sum"], rank["neighbours"]) for rank in first} == {(6, 15, 2)}
    litter = set().union(*(shared_files(rank["pid"]) for rank in first))

    os.kill(first[3]["pid"], signal.SIGKILL)
    second = world.ranks(restarts=1)
    assert world.cluster.status()["spares"] == 2
    eventually(lambda: not any(path.exists() for path in litter))
    assert "since rank 3 (ocean/3, on node 1) was killed by SIGKILL" in world.errors.read_text()

    litter = set().union(*(shared_files(rank["pid"]) for rank in second))
    world.lose_node(0)
    assert {(rank["sum"], rank["neighbours"]) for rank in world.ranks(restarts=2)} == {(15, 2)}
    world.finish()
    eventually(lambda: not any(path.exists() for path in litter))


def start_slow_wrappers(start_world, program, *flags, peer_s, teller_s):
    """In the first world, rank 0's wrapper fails `peer_s` after rank 5's program has ended, as if
    its own had lost a peer. Rank 5's wrapper passes on the status only after `teller_s`."""
    return start_world(*flags, script=f"""
        {program} & program=$!
        case $PSET_WORLD_RANK$PSET_RESTARTS in
            00) read -r _ <gone; sleep {peer_s}; exit 1;;
            50) wait $program; status=$?; echo >gone; sleep {teller_s}; exit $status;;
        esac
        wait $program""", preexec_fn=lambda: os.mkfifo("gone"))


def check_a_kill_restarts(world):
    os.kill(world.ranks()[5]["pid"], signal.SIGKILL)
    world.ranks(restarts=1)
    world.finish()


def test_a_python_wrapper_passes_on_that_its_program_was_killed(start_world, probe):
    wrapper = "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:], close_fds=False))"
    check_a_kill_restarts(start_world(program=[sys.executable, "-c", wrapper, probe, "."]))


@pytest.mark.parametrize("probe", ["open-mpi-4", "open-mpi-5"], indirect=True)
def test_open_mpi_starts_though_it_is_set_to_fetch_addresses_on_demand(start_world, probe):
    world = start_world(program=[probe, "."], env=os.environ | {
        "OMPI_MCA_pmix_base_async_modex": "1", "OMPI_MCA_pmix_base_collect_data": "0"})
    world.ranks()
    world.finish()


def test_a_slow_wrapper_does_not_hide_that_its_program_was_killed(start_world, probe):
    check_a_kill_restarts(start_slow_wrappers(start_world, f"{probe} .", peer_s=0, teller_s=0.1))


@pytest.mark.parametrize("probe", ["open-mpi-5"], indirect=True)
def test_a_wrapper_that_never_tells_of_a_kill_does_not_end_the_job(start_world, probe):
    check_a_kill_restarts(start_slow_wrappers(start_world, f"{probe} .", "--grace", "1s",
                                              peer_s=0.1, teller_s=600))


@pytest.mark.parametrize("probe", ["open-mpi-5"], indirect=True)
def test_a_slow_wrapper_does_not_hand_the_blame_to_a_peer(start_world, probe):
    world = start_slow_wrappers(start_world, f"{probe} . 5 exit 42", peer_s=0.1, teller_s=1.5)
    assert world.status() == 42
    errors = world.errors.read_text()
    assert "rank 5 (atmosphere/1, on node 2) exited" in errors and "restarting" not in errors


def test_mpi_abort_ends_the_job_and_uses_no_spare(start_world, probe):
    world = start_world("--spare-nodes", 1, "--program", f"atmosphere={probe} . 5 abort 42",
                        program=[probe, "."])
    assert world.status() == 42
    assert "rank 5 (atmosphere/1, on node 2) called MPI_Abort" in world.errors.read_text()
    programs = re.findall(r'"rank": (\d),.*"program": (\d)', world.output.read_text())
    assert sorted(programs) == [(str(rank), str(int(rank < 4))) for rank in range(6)]


@pytest.mark.parametrize("probe", ["mpich", "open-mpi-4"], indirect=True)
def test_a_connection_that_is_refused_restarts_the_world(start_world, probe, request):
    if ran_in_own_network(request, "nft 'add table ip t; add chain ip t c { type filter hook input "
                                   "priority 0; }; add rule ip t c tcp dport 2000-2099 reject'"):
        return
    world = start_world(program=[probe, "."], env=os.environ | {
        "OMPI_MCA_btl_tcp_port_min_v4": "2000", "UCX_TCP_PORT_RANGE": "2000-2099",
        "UCX_TLS": "tcp"})
    eventually(lambda: re.search("restarting .* lost a connection", world.errors.read_text()), 20)


def test_an_abort_just_after_an_interface_has_gone_down_restarts_the_world(start_world, request):
    if ran_in_own_network(request, "ip link add port up type ifb && ip addr add 10.0.0.1 dev port"):
        return
    world = start_world("--nodes", 2, layout='[[set]]\nname = "all"\nranks = "0-1"\n',
                        program=["bash", "-c", """
        echo cmd=init pmi_version=1 pmi_subversion=1 >&$PMI_FD; read -r _ <&$PMI_FD
        [ $PSET_WORLD_RANK$PSET_RESTARTS = 00 ] && ip link set port down && exit 14; sleep 600"""])
    eventually(lambda: "restarting" in world.errors.read_text(), 20)


def test_a_reset_of_a_ranks_last_message_restarts_the_world(start_world, request, tmp_path):
    if ran_in_own_network(request, "nft 'add table ip t; add chain ip t c { type filter hook input "
                                   "priority 0; }; add rule ip t c ip protocol tcp "
                                   "@th,1024,64 0x5a5a5a5a5a5a5a5a reject with tcp reset'"):
        return
    subprocess.run(["mpicc.openmpi", "-x", "c", "-", "-o", tmp_path / "model"], check=True,
                   text=True, input="""#include <mpi.h>
        #include <unistd.h>
        int main(void) {
          static char result[200] = {[0 ... 199] = 0x5a};
          int rank = 0;
          MPI_Init(0, 0);
          MPI_Comm_rank(MPI_COMM_WORLD, &rank);
          MPI_Barrier(MPI_COMM_WORLD);
          sleep(1); /* or a late acknowledgement would show the break to rank 0 */
          if (rank) MPI_Send(result, sizeof result, MPI_CHAR, 0, 0, MPI_COMM_WORLD);
          else MPI_Recv(result, sizeof result, MPI_CHAR, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
          return MPI_Finalize();
        }""")
    world = start_world("--nodes", 2, layout='[[set]]\nname = "all"\nranks = "0-1"\n',
                        program=[tmp_path / "model"])
    eventually(lambda: re.search("restarting .* lost a connection", world.errors.read_text()), 10)


@pytest.mark.parametrize("probe", ["mpich"], indirect=True)
def test_a_wrapper_may_run_a_tool_with_mpi_in_an_empty_environment(start_world, probe):
    world = start_world(script=f"env -i LD_PRELOAD=libmpich.so.12 sleep 2; exec {probe} .")
    world.ranks()
    world.finish()


def test_worlds_of_size_one_are_an_error(start_world, probe):
    world = start_world("--init-limit", "0",
                        program=["env", "-i", "PATH=/usr/bin", "HOME=.", probe, "."])
    assert world.status() == 1
    assert "never called the launcher, as in a world of size 1" in world.errors.read_text()


def test_a_dynamically_linked_program_may_take_long_to_reach_mpi_init(start_world, model):
    world = start_world("--init-limit", "1s", script=f"{model} sleep=3 init finalize")
    assert world.status() == 0


def check_ranks_finalize(start_world, probe, ask):
    world = start_world("--grace", "10m", script=f'trap "" TERM; {probe} . && echo finalized')
    world.ranks()
    ask(world)
    time.sleep(2.5)  # longer than daemons stay for a job's end alone
    (world.cluster.folder / "stop").touch()
    eventually(lambda: world.output.read_text().count("finalized") == 6, 30)


def test_ranks_that_save_in_their_grace_get_through_mpi_finalize(start_world, probe):
    check_ranks_finalize(start_world, probe, lambda world: world.cluster.json("end"))


@pytest.mark.parametrize("probe", ["open-mpi-4"], indirect=True)
def test_ranks_finish_saving_if_the_daemons_are_signalled_too(start_world, probe):
    def signal_all(world):
        for pid in *map(world.cluster.daemon_pid, range(3)), *map(world.launcher_pid, range(3)):
            os.kill(pid, signal.SIGTERM)
    check_ranks_finalize(start_world, probe, signal_all)


@pytest.mark.parametrize("probe", ["mpich"], indirect=True)
def test_ranks_finish_saving_after_pset_down(start_world, probe):
    def take_down(world):
        world.cluster.start_pset("down")
        time.sleep(2)
    check_ranks_finalize(start_world, probe, take_down)


@pytest.mark.parametrize("probe", ["mpich"], indirect=True)
def test_ranks_finish_saving_after_the_daemons_longest_stay(start_world, probe):
    world = start_world("--grace", "10m", "--spare-nodes", 2,
                        script=f'trap "" TERM; {probe} . && echo finalized')
    world.ranks()
    daemons = [world.cluster.daemon_pid(node) for node in range(5)]
    world.cluster.json("end")
    time.sleep(17)
    (world.cluster.folder / "stop").touch()
    eventually(lambda: world.output.read_text().count("finalized") == 6, 30)
    eventually(lambda: not any(map(is_running, daemons)))


def test_a_program_may_trap_floating_point_errors(start_world, probe, tmp_path):
    trap = tmp_path / "trap.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", trap, "-lm"], check=True,
                   text=True, input="""#define _GNU_SOURCE
        #include <fenv.h>
        __attribute__((constructor)) void trap(void) { feenableexcept(FE_DIVBYZERO); }""")
    world = start_world(script=f'LD_PRELOAD=$LD_PRELOAD:{trap} exec {probe} .')
    world.ranks()
    world.finish()


def test_a_warning_in_mpichs_start_up_reaches_the_program(start_world, tmp_path):
    subprocess.run(["mpicc.mpich", "-x", "c", "-", "-o", tmp_path / "model"], check=True, text=True,
                   input="""#include <mpi.h>
        #include <signal.h>
        #include <unistd.h>
        void save(int number) { _exit(0); }
        int main(void) { MPI_Init(0, 0); signal(SIGUSR1, save); sleep(2); return 1; }""")
    world = start_world("--nodes", 1, layout='[[set]]\nname = "all"\nranks = "0-1"\n', script=f"""
        [ $PSET_RESTARTS = 0 ] && kill -KILL $$
        [ $PSET_WORLD_RANK = 0 ] && trap "" USR1 && touch late && sleep 2
        {tmp_path}/model; [ $? = 0 ] && echo saved; sleep 1""")
    eventually((world.cluster.folder / "late").exists)
    time.sleep(1)
    world.run.send_signal(signal.SIGUSR1)
    world.status()
    assert "saved" in world.output.read_text()


def test_a_warning_that_gfortrans_library_catches_reaches_the_program(start_world, tmp_path):
    (tmp_path / "model.f90").write_text("""external keep
        call sleep(1); call signal(24, keep); call sleep(3)
        end
        subroutine keep
        print *, "saved"
        end""")
    subprocess.run(["gfortran", "model.f90", "-o", "model"], check=True, cwd=tmp_path)
    world = start_world("--nodes", 1, layout='[[set]]\nname = "all"\nranks = "0"\n', script=f"""
        [ $PSET_RESTARTS = 0 ] && kill -KILL $$
        [ $PSET_RESTARTS = 1 ] && touch late && sleep 2 && kill -KILL $$
        exec {tmp_path}/model""")
    eventually((world.cluster.folder / "late").exists)
    world.run.send_signal(signal.SIGXCPU)
    world.status()
    assert "saved" in world.output.read_text()
