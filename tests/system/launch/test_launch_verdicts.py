"""A launched program runs once, and its job ends with its true status."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import BIN, PATIENCE_S, eventually, has_exited, is_idle, run_pset, stat_fields
from launched_nodes import NO_RESTARTS, Nodes
from zombies import slow_to_go

PMI_INIT = "echo cmd=init pmi_version=1 pmi_subversion=1 >&$PMI_FD; read -r _ <&$PMI_FD"
PMI_BARRIER = "echo cmd=barrier_in >&$PMI_FD; read -r _ <&$PMI_FD"
TWO_SETS = '[[set]]\nname = "a"\nranks = "0"\n[[set]]\nname = "b"\nranks = "1"\n'


def launch(cluster, node, *words, **options):
    return cluster.start([BIN / "pset", "launch", "--dir", cluster.node(node), "--slots=1", *words],
                         cwd=cluster.folder, stdin=subprocess.DEVNULL, **options)


def test_a_change_of_another_set_does_not_run_the_program_again(start_world):
    world = start_world("--set", "ocean")
    world.ranks(size=4)
    eventually(lambda: world.cluster.version("coupled"))
    world.cluster.json("publish", "remove", "atmosphere", "atmosphere/1")
    world.finish()
    assert world.output.read_text().count('"rank": 0') == 1


def test_a_world_that_a_node_was_too_slow_for_does_not_come_back(start_world):
    script = """echo $PSET_VERSION; [ $PSET_RESTARTS = 0 ] || exit 0
        echo $$ >rank; exec sleep 600"""
    world = start_world("--nodes", 1, "--slots", 3, "--grace", "30s",
                        layout='[[set]]\nname = "all"\nranks = "0"\n',
                        program=["bash", "-c", script])
    cluster = world.cluster
    rank = cluster.folder / "rank"
    pid = int(eventually(lambda: rank.exists() and rank.read_text()))
    eventually(lambda: cluster.status()["spares"] == 2)
    with slow_to_go(pid):
        for version, spare in (2, 3), (3, 2):
            cluster.json("publish", "replace", "all", 0, spare)
            eventually(lambda: f"of all@{version} held" in cluster.pset("log", "--all").stdout)
            time.sleep(1)  # in which a node that was not slow would run that world
    world.finish()
    assert world.output.read_text().split() == ["1", "3"]


@pytest.mark.parametrize("wait", [
    PMI_BARRIER,
    "printf '37    cmd=info-getnodeattr;key=k;wait=TRUE;' >&$PMI_FD; read -r _ <&$PMI_FD"],
    ids=["barrier", "value"])
def test_a_wait_for_a_neighbour_that_has_finished_ends_the_job(start_world, wait):
    script = f"""{PMI_INIT}; {PMI_BARRIER}; [ $PSET_WORLD_RANK = 0 ] || {{ {wait}; }}
        echo cmd=finalize >&$PMI_FD; read -r _ <&$PMI_FD"""
    world = start_world("--nodes", 1, layout='[[set]]\nname = "all"\nranks = "0-1"\n',
                        program=["bash", "-c", script])
    assert world.status() == 1 and "where other ranks wait for it" in world.errors.read_text()


def test_no_rank_passes_a_barrier_that_a_killed_peer_never_entered(start_world):
    world = start_world("--nodes", 2, "--grace", "1s", program=["bash", "-c", f"""trap "" TERM
        {PMI_INIT}; echo began; [ $PSET_WORLD_RANK = 5 ] && sleep 600
        {PMI_BARRIER}; echo passed"""])
    eventually(lambda: world.output.read_text().count("began") == 6)
    world.cluster.json("end")
    assert world.status() == 0 and "passed" not in world.output.read_text()


def test_no_old_worlds_environment_commits(start_world):
    world = start_world("--max-crashes", 9)
    old = []
    for restarts in range(4):
        pid = world.ranks(restarts)[0]["pid"]
        for settings in old:
            assert run_pset("checkpoint", 5, env=settings).returncode == 1
        words = Path(f"/proc/{pid}/environ").read_text().split("\0")[:-1]
        old.append(dict(word.split("=", 1) for word in words))
        os.kill(pid, signal.SIGKILL)
    assert {rank["checkpoint"] for rank in world.ranks(4)} == {"none"}
    world.finish()


@pytest.mark.parametrize("node", [0, 1])
def test_a_launcher_for_a_second_set_is_refused(make_cluster, node):
    cluster = make_cluster().up(2, TWO_SETS)
    first = launch(cluster, 0, "--set=a", "sh", "-c",
                   "touch a; until [ -e stop ]; do sleep .1; done")
    eventually((cluster.folder / "a").exists)
    second = launch(cluster, node, "--set=b", "--first-rank=1", "touch", "b",
                    stderr=subprocess.PIPE)
    assert "launcher" in second.communicate(timeout=PATIENCE_S)[1] and second.returncode == 2
    assert first.poll() is None and not (cluster.folder / "b").exists()
    (cluster.folder / "stop").touch()
    assert first.wait(PATIENCE_S) == 0


def test_a_second_set_is_refused_though_its_ranks_are_the_lower(make_cluster):
    cluster = make_cluster().up(2, TWO_SETS)
    launch(cluster, 1, "--set=b", "--first-rank=1", "sh", "-c", "touch b; exec sleep 600")
    eventually((cluster.folder / "b").exists)
    assert launch(cluster, 0, "--set=a", "true").wait(PATIENCE_S) == 2


def test_of_two_launchers_that_come_at_once_only_the_second_is_refused(make_cluster):
    cluster = make_cluster().up(5, TWO_SETS)
    cluster.json("hold")
    nodes = [node for node in range(5) if node != cluster.status()["coordinator"]][:2]
    # Both have looked for a rival by the time that either can attach.
    others = [cluster.daemon_pid(node) for node in range(5) if node not in nodes]
    for pid in others:
        os.kill(pid, signal.SIGSTOP)
    launchers = [launch(cluster, node, f"--set={name}", f"--first-rank={rank}", "touch", name)
                 for rank, (node, name) in enumerate(zip(nodes, "ab"))]
    time.sleep(0.5)
    for pid in others:
        os.kill(pid, signal.SIGCONT)
    eventually(lambda: cluster.pset("release").returncode == 0 or cluster.status()["ended"])
    statuses = [launcher.wait(PATIENCE_S) for launcher in launchers]
    ran = [(cluster.folder / name).exists() for name in "ab"]
    assert sorted(zip(statuses, ran)) == [(0, True), (2, False)]


def test_a_misspelt_set_does_not_become_the_jobs_world(make_cluster):
    cluster = make_cluster().up(1, '[[set]]\nname = "all"\nranks = "0"\n')
    assert launch(cluster, 0, "--set=al", "true").wait(PATIENCE_S) != 0
    assert launch(cluster, 0, "--set=all", "true").wait(PATIENCE_S) == 0


def test_no_world_starts_while_a_silent_nodes_ranks_run(start_world, shell_rank):
    # Rank 0 of the second world tells in what state it finds rank 5 of the first.
    world = start_world("--spare-nodes", 1, script="""
        [ $PSET_RESTARTS$PSET_WORLD_RANK = 10 ] && cut -d' ' -f3 /proc/$(cat old)/stat >found
        [ $PSET_RESTARTS$PSET_WORLD_RANK = 05 ] && { echo $$ >old; exec sleep 600; }
        """ + shell_rank)
    eventually((world.cluster.folder / "old").exists)
    world.ranks(size=5)
    world.cluster.kill_daemon(2)
    world.ranks(restarts=1)
    assert (world.cluster.folder / "found").read_text() == "T\n"
    world.finish()


@pytest.mark.parametrize("probe", ["open-mpi-4", "open-mpi-5"], indirect=True)
def test_a_programs_abort_comes_before_a_later_exit(start_world, probe):
    world = start_world(script=f"""
        echo $$ >pid$PSET_WORLD_RANK
        [ $PSET_WORLD_RANK = 0 ] || exec {probe} . 5 abort 42
        {probe} . & until [ -e go ]; do sleep 0.01; done; exit 1""")
    # Open MPI says so before it aborts. The abort has arrived once all on its way are idle.
    eventually(lambda: "MPI_ABORT" in world.errors.read_text() or world.run.poll() is not None)
    time.sleep(0.08)
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # the job is over already
        launcher = world.launcher_pid(2)
        helpers = Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split()
        way = [int((world.cluster.folder / "pid5").read_text()), *helpers, launcher]
        eventually(lambda: all(map(is_idle, 2 * way)))
    (world.cluster.folder / "go").touch()
    assert world.status() == 42


def test_a_real_time_signal_is_a_crash(start_world):
    world = start_world()
    os.kill(world.ranks()[0]["pid"], signal.SIGRTMIN)
    world.ranks(restarts=1)
    world.finish()
    assert f"was killed by signal {int(signal.SIGRTMIN)}" in world.errors.read_text()


def test_a_fence_outlives_the_ranks_of_a_node_whose_daemon_restarts(start_world):
    world = start_world("--nodes", 2, layout='[[set]]\nname = "all"\nranks = "0-1"\n', program=[
        "bash", "-c", f"""[ $PSET_WORLD_RANK = 0 ] && {{ echo $PPID >parent; exit; }}
                          until [ -e go ]; do sleep 0.05; done; {PMI_INIT}; {PMI_BARRIER}"""])
    cluster = world.cluster
    eventually(lambda: (cluster.folder / "parent").exists() and cluster.version("all"))
    cluster.json("hold")
    time.sleep(0.3)  # for the launcher to be done with its rank
    cluster.kill_daemon(0)
    cluster.restart_daemon(0)
    (cluster.folder / "go").touch()
    assert world.run.wait(PATIENCE_S) == 1
    assert "without calling MPI_Init" in world.errors.read_text()


def test_a_launcher_gives_up_on_a_daemon_that_is_gone(make_cluster):
    cluster = make_cluster().up(1, TWO_SETS)
    launcher = launch(cluster, 0, "--set=a", "--patience=1s", "sh", "-c", "touch a; exec sleep 600",
                      stderr=subprocess.PIPE)
    eventually((cluster.folder / "a").exists)
    cluster.kill_daemon(0)
    assert "its daemon has been gone" in launcher.communicate(timeout=30)[1]
    assert launcher.returncode == 1


def test_a_failure_is_no_outage_though_ranks_are_slow_to_start(start_world):
    # Each start looks for the program along this path, through one chain of links after another.
    def make_maze():
        os.symlink(".", "0")
        for link in range(1, 36):
            os.symlink("./" * 2000 + str(link - 1), str(link))
    world = start_world("--nodes", 1, layout='[[set]]\nname = "all"\nranks = "0-15"\n',
                        script="exit 3", preexec_fn=make_maze,
                        env=os.environ | {"PATH": 40 * "35:" + os.environ["PATH"]})
    assert world.run.wait(30) == 3 and "restarting" not in world.errors.read_text()


def test_a_checkpoint_does_not_count_the_time_for_which_it_was_stopped(start_world):
    world = start_world("--nodes", 1, "--spare-nodes", 2, layout=TWO_SETS.partition("\n[[")[0])
    words = Path(f"/proc/{world.ranks(size=1)[0]['pid']}/environ").read_text().split("\0")[:-1]
    world.cluster.json("hold")
    others = [world.cluster.daemon_pid(node) for node in (1, 2)]
    for pid in others:
        os.kill(pid, signal.SIGSTOP)
    eventually(lambda: world.cluster.pset("get", "a", node=0).returncode != 0)
    command = world.cluster.start([BIN / "pset", "checkpoint", "--timeout=4s", 7],
                                  env=dict(word.split("=", 1) for word in words))
    time.sleep(0.3)
    command.send_signal(signal.SIGSTOP)
    eventually(lambda: stat_fields(command.pid)[0] == "T")
    time.sleep(4)
    for pid in others:
        os.kill(pid, signal.SIGCONT)
    eventually(lambda: world.cluster.pset("get", "a", node=0).returncode == 0)
    command.send_signal(signal.SIGCONT)
    assert command.wait(PATIENCE_S) == 0
    world.finish()


@pytest.mark.parametrize("probe", ["mpich"], indirect=True)
def test_mpichs_mend_is_loaded_from_a_folder_with_a_space(make_cluster, probe):
    cluster = make_cluster()
    prefix = cluster.folder / "my tools"
    prefix.mkdir()
    for name in "pset", "psetd", "pset-preload.so":
        shutil.copy(BIN / name, prefix)
    done = subprocess.run([prefix / "pset", "run", "--mpi", "--dir", cluster.dir, "--layout",
                           cluster.layout(), "sh", "-c", "grep preload.so /proc/self/maps", probe],
                          stdin=subprocess.DEVNULL, capture_output=True, timeout=PATIENCE_S)
    assert (done.returncode, done.stderr) == (0, NO_RESTARTS.encode())


@pytest.mark.parametrize("how", ["same", "back"])
def test_a_set_that_is_changed_and_changed_back_does_not_run_the_program_again(make_cluster, how):
    nodes = Nodes(make_cluster(), 3).begin("--process-timeout=60s").launch_all("sh", "-c", """
        [ $PSET_RESTARTS = 0 ] || exit 0
        ln -s $$ pid$PSET_WORLD_RANK; until [ -e go ]; do sleep 0.05; done
        [ $PSET_WORLD_RANK = 0 ] || exit 7; exec sleep 600""")
    nodes.expect(lambda: len(list(nodes.folder.glob("pid?"))) == 2)
    nodes.await_spares(1)
    first = int(os.readlink(nodes.folder / "pid0"))
    with slow_to_go(first):  # which keeps its launcher from the meeting
        (nodes.folder / "go").touch()
        nodes.expect(lambda: has_exited(first) and "renewed" in nodes.pset("log"))
        if how == "back":
            nodes.pset("publish", "add", "coupled", "spare")
            nodes.pset("publish", "remove", "coupled", "coupled/2")
        if how == "same":
            nodes.pset("publish", "replace", "coupled", 0, "coupled/0")
    assert nodes.status_of(2) == 7, nodes.pset("log", "--all")


def test_a_publish_of_the_same_members_is_not_the_programs_failure(start_world, shell_rank):
    # One node hears of the publish last, and a rank of it fails first, as if it had lost its peers.
    world = start_world("--node-timeout", "10s", "--process-timeout", "20s",
                        script='trap "exit 14" USR1' + shell_rank)
    ranks = [rank["pid"] for rank in world.ranks()]
    cluster = world.cluster
    node = next(node for node in (2, 1) if node != cluster.status()["coordinator"])
    os.kill(cluster.daemon_pid(node), signal.SIGSTOP)
    cluster.json("publish", "replace", "ocean", 0, "ocean/0", node=0)
    eventually(lambda: not stat_fields(ranks[0]))
    os.kill(ranks[2 * node], signal.SIGUSR1)
    eventually(lambda: not stat_fields(ranks[2 * node + 1]))
    os.kill(cluster.daemon_pid(node), signal.SIGCONT)
    world.ranks(restarts=1)
    world.finish()


def test_a_rank_whose_first_thread_has_exited_hides_no_failure(start_world, tmp_path):
    subprocess.run(["cc", "-pthread", "-x", "c", "-", "-o", tmp_path / "threads"], check=True,
                   text=True, input="""#include <fcntl.h>
        #include <pthread.h>
        #include <unistd.h>
        void* work(void* first) { pthread_join(*(pthread_t*)first, 0); creat("go", 0600); pause(); }
        int main(void) {
          static pthread_t first, other;
          first = pthread_self();
          pthread_create(&other, 0, work, &first);
          pthread_exit(0);
        }""")
    world = start_world("--grace", "1s", script=f"""
        [ $PSET_WORLD_RANK = 0 ] && exec {tmp_path}/threads
        until [ -e go ]; do sleep 0.05; done; exit 3""")
    assert world.status() == 3 and "restarting" not in world.errors.read_text()


def test_a_static_program_that_never_calls_is_an_error(start_world, tmp_path):
    built = subprocess.run(["mpicc.mpich", "-static-mpi", "-s", Path(__file__).with_name("probe.c"),
                            "-o", tmp_path / "static"], capture_output=True)
    if built.returncode or b"libmpich" in subprocess.check_output(["ldd", tmp_path / "static"]):
        pytest.skip("MPICH can't be linked statically here")
    world = start_world("--init-limit", "1s",
                        program=["env", "-i", tmp_path / "static", "."])
    assert world.run.wait(30) == 1
    assert "as in a world of size 1" in world.errors.read_text()


@pytest.mark.parametrize("probe", ["mpich"], indirect=True)
def test_mpich_is_mended_behind_a_script(start_world, probe):
    world = start_world(script='exec "$MODEL" .', env=os.environ | {"MODEL": str(probe)})
    assert all("pset-preload.so" in Path(f"/proc/{rank['pid']}/maps").read_text()
               for rank in world.ranks())
    world.finish()


def test_a_failure_of_mpis_network_alone_restarts_the_world(start_world, probe):
    world = start_world(program=[probe, ".", "5", "sever"],
                        env=os.environ | {"UCX_TLS": "tcp,self", "UCX_NET_DEVICES": "lo"})
    world.ranks()
    eventually(lambda: "lost a connection" in world.errors.read_text())
    world.ranks(restarts=1)
    world.finish()


def test_an_abort_over_a_broken_connection_restarts_the_world(start_world):
    world = start_world(program=["bash", "-c", f"""[ $PSET_RESTARTS = 1 ] && exit
        {PMI_INIT}; printf 'cmd=pset_disconnected\\ncmd=abort exitcode=9\\n' >&$PMI_FD; exit 9"""])
    assert world.status() == 0 and "lost a connection" in world.errors.read_text()


@pytest.mark.parametrize("probe", ["open-mpi-4", "open-mpi-5"], indirect=True)
@pytest.mark.parametrize("turns", ["0", "30"], ids=["before-the-greeting", "after-it"])
def test_a_reset_before_the_peer_has_answered_restarts_the_world(start_world, probe, turns):
    world = start_world(program=[probe, ".", "5", "knock", turns])
    world.ranks(restarts=1)
    assert "rank 5 (atmosphere/1, on node 2) lost a connection" in world.errors.read_text()
    world.finish()


@pytest.mark.parametrize("probe", ["mpich"], indirect=True)
def test_a_helper_with_an_mpi_library_is_not_taken_for_the_program(start_world, probe):
    world = start_world("--grace", "1s", script=f"""
        LD_PRELOAD=libmpich.so.12 sleep 600 & echo $! >helper$PSET_WORLD_RANK
        trap 'exit 42' USR1
        {probe} . & wait $!""")
    wrapper = int(stat_fields(world.ranks()[5]["pid"])[1])
    helper = int((world.cluster.folder / "helper0").read_text())
    os.kill(helper, signal.SIGKILL)
    eventually(lambda: stat_fields(helper)[:1] in ([], ["Z"]))
    os.kill(wrapper, signal.SIGUSR1)
    assert world.run.wait(30) == 42


def test_a_program_that_is_gone_everywhere_ends_the_job_after_a_loss(start_world, shell_rank):
    world = start_world("--spare-nodes", 1,
                        script="[ $PSET_RESTARTS = 0 ] || exit 127" + shell_rank)
    world.ranks()
    os.kill(world.launcher_pid(2), signal.SIGKILL)
    assert world.run.wait(5) == 127


def test_a_spare_is_new_until_the_program_has_started_there(start_world, shell_rank):
    # The first spare's wrapper is killed with its first world before it finds the program missing.
    world = start_world("--spare-nodes", 2, script="""
        [ $PSET_RESTARTS$PSET_WORLD_RANK = 24 ] && exit 127""" + shell_rank)
    world.ranks()
    os.kill(world.launcher_pid(2), signal.SIGKILL)
    os.kill(world.ranks(restarts=1)[0]["pid"], signal.SIGKILL)
    world.ranks(restarts=3)
    world.finish()


def test_a_launcher_gives_up_beside_an_emptied_daemon_that_missed_the_end(make_cluster):
    cluster = make_cluster().up(3, TWO_SETS)
    launcher = launch(cluster, 2, "--set=a", "--first-rank=2", "--patience=3s", "true",
                      stderr=subprocess.PIPE)
    eventually(lambda: cluster.status()["processes"] == 1)
    cluster.kill_daemon(2)
    for name in "log", "archive":
        (cluster.node(2) / name).unlink(missing_ok=True)
    eventually(lambda: cluster.pset("end", node=0).returncode == 0 or cluster.status(0)["ended"])
    for node in (0, 1):
        cluster.kill_daemon(node)
    cluster.spawn_daemon(2)
    assert "leaves the job" in launcher.communicate(timeout=30)[1] and launcher.returncode == 1


@pytest.mark.parametrize("probe", ["open-mpi-4"], indirect=True)
def test_an_open_mpi_program_is_refused_by_a_build_without_pmix(make_cluster, probe):
    cluster = make_cluster()
    for name in "pset", "psetd", "pset-preload.so":
        shutil.copy(BIN / name, cluster.folder)
    done = subprocess.run([cluster.folder / "pset", "run", "--mpi", "--dir", cluster.dir,
                           "--layout", cluster.layout(), probe], stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2 and "pset-pmix" in done.stderr, done.stderr
