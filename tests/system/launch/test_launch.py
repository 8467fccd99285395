"""pset launch, with shell scripts for ranks."""

import os
import re
import resource
import signal
import socket
import subprocess
from pathlib import Path
import time

import pytest
from harness import BIN, PATIENCE_S, eventually, is_running, run_pset, is_stopped, stat_fields

PMI_INIT = "echo cmd=init pmi_version=1 pmi_subversion=1 >&$PMI_FD; read -r _ <&$PMI_FD"
PMI_BARRIER = "echo cmd=barrier_in >&$PMI_FD; read -r _ <&$PMI_FD"


def environment_of(pid):
    settings = Path(f"/proc/{pid}/environ").read_text().split("\0")[:-1]
    return dict(setting.split("=", 1) for setting in settings)


def test_ranks_are_told_where_they_are(start_world):
    world = start_world(env=os.environ | {"PMIX_NAMESPACE": "srun's", "PSET_CHECKPOINT": "9"})
    ranks = world.ranks()
    assert [rank["node"] for rank in ranks] == list("001122")
    assert [rank["sets"] for rank in ranks] == 4 * ["coupled,ocean"] + 2 * ["atmosphere,coupled"]
    assert {rank["checkpoint"] for rank in ranks} == {"none"}
    told = [environment_of(rank["pid"]) for rank in ranks]
    assert {(one["PSET_SET"], one["PSET_VERSION"]) for one in told} == {("coupled", "1")}
    assert {one["PMIX_NAMESPACE"] for one in told} == {"pset-" + told[0]["PSET_STAMP"]}
    world.finish()


def test_output_comes_in_whole_lines_and_input_goes_to_rank_0(start_world, tmp_path):
    (tmp_path / "input").write_text("deck\n")
    script = 'read -r word; seq -f "%g $word $1" 20000; echo oops >&2'
    with open(tmp_path / "input") as deck:
        world = start_world("--label", program=["sh", "-c", script, "sh", "[1,2]"], stdin=deck)
    assert world.status() == 0
    assert sorted(world.output.read_text().splitlines()) == sorted(
        f"{rank}: {line} {'' if rank else 'deck'} [1,2]"
        for rank in range(6) for line in range(1, 20001))
    assert sorted(world.other_errors().splitlines()) == [f"{rank}: oops" for rank in range(6)]


def test_output_that_nobody_reads_holds_up_no_restart(make_cluster):
    cluster = make_cluster()
    script = f'cd {cluster.folder}; echo $$ >rank$PSET_WORLD_RANK.$PSET_RESTARTS; exec yes'
    job = cluster.start_pset("run", "--mpi", "--layout", cluster.layout(), "sh", "-c", script)
    first = cluster.folder / "rank0.0"
    pid = int(eventually(lambda: first.exists() and first.read_text()))
    eventually(lambda: stat_fields(pid)[0] == "S")
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: len(list(cluster.folder.glob("rank?.1"))) == 6)
    job.stdout.close()
    cluster.json("end", "--status", 3)
    assert job.wait(PATIENCE_S) == 3


def test_a_killed_ranks_open_line_does_not_run_into_its_successors(make_cluster):
    cluster = make_cluster()
    script = '[ $PSET_RESTARTS = 1 ] && exec echo 20 steps; printf "energy 1"; exec sleep 600'
    job = cluster.start_pset("run", "--mpi", "--label", "--nodes", 1, "--layout",
                             cluster.layout('[[set]]\nname = "all"\nranks = "0"\n'),
                             "bash", "-c", script)
    assert job.stdout.read(len("0: energy 1")) == "0: energy 1"
    cluster.json("restart")
    assert job.communicate(timeout=PATIENCE_S)[0] == "\n0: 20 steps\n"


def test_a_killed_ranks_lines_wait_for_a_slow_reader_before_its_successors(make_cluster):
    cluster = make_cluster()
    script = f"""cd {cluster.folder}; [ $PSET_RESTARTS = 1 ] && echo new && exec touch over
                 while printf '\\nan old line'; do :; done"""
    job = cluster.start_pset("run", "--mpi", "--nodes", 1, "--layout",
                             cluster.layout('[[set]]\nname = "all"\nranks = "0"\n'),
                             "dash", "-c", script)
    job.stdout.readline()
    time.sleep(1)  # for all buffers to fill
    cluster.json("restart")
    eventually((cluster.folder / "over").exists)
    assert job.stdout.read().splitlines()[-1] == "new"


def test_lines_that_wait_for_the_reader_keep_their_label_when_a_slots_rank_changes(make_cluster):
    cluster = make_cluster()
    script = f"""cd {cluster.folder}; echo $$ >rank$PSET_WORLD_RANK.$PSET_RESTARTS
        [ $PSET_RESTARTS = 0 ] && exec yes $PSET_WORLD_RANK; echo; echo new"""
    job = cluster.start_pset("run", "--mpi", "--label", "--nodes", 1, "--layout",
                             cluster.layout('[[set]]\nname = "all"\nranks = "0-1"\n'),
                             "sh", "-c", script)
    second = cluster.folder / "rank1.0"
    pid = int(eventually(lambda: second.exists() and second.read_text()))
    eventually(lambda: re.search(r"wchar: \d{4}", Path(f"/proc/{pid}/io").read_text()))
    eventually(lambda: stat_fields(pid)[0] == "S")
    cluster.json("publish", "remove", "all", "all/0")
    eventually((cluster.folder / "rank0.1").exists)
    lines = set(job.communicate(timeout=PATIENCE_S)[0].splitlines())
    assert job.returncode == 0 and {"1: 1", "0: new"} <= lines and "0: 1" not in lines


def test_each_world_reads_the_same_input(start_world, tmp_path):
    (tmp_path / "input").write_text("used\ndeck\n")
    script = '[ $PSET_WORLD_RANK = 0 ] || exit 0; cat; [ $PSET_RESTARTS = 1 ] || kill -KILL $$'
    with open(tmp_path / "input", "rb", buffering=0) as deck:
        deck.read(5)
        world = start_world(script=script, stdin=deck)
        assert world.status() == 0 and deck.tell() == 5
    assert world.output.read_text() == "deck\ndeck\n"


def test_a_node_can_have_hundreds_of_slots(start_world):
    def limit():
        resource.setrlimit(resource.RLIMIT_NOFILE,
                           (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    world = start_world("--nodes", 1, script="echo $PSET_LOCAL_RANK", preexec_fn=limit,
                        layout='[[set]]\nname = "all"\nranks = "0-255"\n')
    assert world.status() == 0
    assert sorted(map(int, world.output.read_text().split())) == list(range(256))


@pytest.mark.parametrize("deed, status, words", [
    ("exit 3", 3, "exited with status 3"),
    ("kill -SEGV $$", 139, "was killed by SIGSEGV, which was crash number 5"),
    (PMI_INIT, 1, "exited without calling MPI_Finalize"),
    ("true", 1, "exited without calling MPI_Init")])
def test_the_programs_own_failure_ends_the_job(start_world, deed, status, words):
    world = start_world("--nodes", 6, "--spare-nodes", 1, program=[
        "bash", "-c",
        f'if [ $PSET_WORLD_RANK = 4 ]; then {deed}; else {PMI_INIT}; {PMI_BARRIER}; sleep 600; fi'])
    assert world.status() == status
    node = 6 if "crash" in words else 4  # a rank that keeps crashing is tried on the spare node
    assert f"{status}: rank 4 (atmosphere/0, on node {node}) {words}" in world.errors.read_text()


def test_a_failure_beside_a_lost_node_is_not_the_programs(start_world, shell_rank):
    world = start_world("--spare-nodes", 1, script='trap "exit 9" USR1' + shell_rank)
    ranks = world.ranks()
    world.cluster.json("hold")  # the verdict comes as late as we like
    silent = [world.cluster.daemon_pid(2), world.launcher_pid(2)]
    for pid in silent:
        os.kill(pid, signal.SIGSTOP)
    os.kill(ranks[0]["pid"], signal.SIGUSR1)
    eventually(lambda: not is_running(ranks[2]["pid"]))
    for pid in silent:
        os.kill(pid, signal.SIGKILL)
    eventually(lambda: world.cluster.pset("release", node=0).returncode == 0)
    assert [rank["node"] for rank in world.ranks(restarts=1)] == list("001133")
    world.finish()


def test_a_frozen_rank_restarts_the_world(start_world, shell_rank):
    world = start_world("--process-timeout", "2s",
                        program=["sh", "-c", 'sh -c "$0"; exit $?', shell_rank])
    frozen = world.ranks()[5]["pid"]
    os.kill(frozen, signal.SIGSTOP)
    world.ranks(restarts=1)
    assert not is_running(frozen)
    world.finish()
    assert "rank 5 (atmosphere/1, on node 2) was frozen" in world.errors.read_text()


def test_a_dead_launcher_takes_all_that_its_ranks_started(start_world, shell_rank):
    world = start_world("--spare-nodes", 1,
                        program=["sh", "-c", 'timeout 600 sh -c "$0"; exit $?', shell_rank])
    doomed = world.ranks()[2]["pid"]
    folder = Path(environment_of(doomed)["PSET_WORLD_FILE"]).parent
    assert folder.is_dir()
    os.kill(world.launcher_pid(1), signal.SIGKILL)
    eventually(lambda: not is_running(doomed) and not folder.parent.exists())
    assert [rank["node"] for rank in world.ranks(restarts=1)] == list("003322")
    world.finish()


def test_ranks_stop_while_out_of_touch_and_go_on_in_a_current_world(start_world):
    world = start_world()
    pid = world.ranks()[5]["pid"]
    world.cluster.json("hold")
    os.kill(world.cluster.daemon_pid(2), signal.SIGSTOP)
    eventually(lambda: is_stopped(pid))
    os.kill(world.cluster.daemon_pid(2), signal.SIGCONT)
    eventually(lambda: not is_stopped(pid))
    world.finish()
    assert '"restarts": 1' not in world.output.read_text()


def test_a_cut_off_node_spoils_nothing_and_comes_back_as_spares(start_world, shell_rank):
    world = start_world("--spare-nodes", 1, "--process-timeout", "2s",
                        script='trap "touch woke" CONT' + shell_rank)
    pid = world.ranks()[5]["pid"]
    os.kill(world.cluster.daemon_pid(2), signal.SIGSTOP)
    world.ranks(restarts=1)
    eventually(lambda: is_stopped(pid))
    (world.cluster.folder / "woke").unlink(missing_ok=True)
    os.kill(world.cluster.daemon_pid(2), signal.SIGCONT)
    eventually(lambda: world.cluster.status().get("spares") == 2)
    assert not is_running(pid) and not (world.cluster.folder / "woke").exists()
    world.finish()


def test_only_the_current_world_commits_a_checkpoint(start_world, tmp_path):
    world = start_world("--spare-nodes", 1)
    old = environment_of(world.ranks()[0]["pid"])
    (tmp_path / "world").write_bytes(Path(old["PSET_WORLD_FILE"]).read_bytes())
    old["PSET_WORLD_FILE"] = str(tmp_path / "world")
    assert run_pset("checkpoint", 7, env=old).returncode == 0
    world.cluster.json("drain", 1)
    assert {rank["checkpoint"] for rank in world.ranks(restarts=1)} == {"7"}

    late = run_pset("checkpoint", 8, env=old)
    assert late.returncode == 1 and "coupled@1" in late.stderr
    os.kill(world.ranks(restarts=1)[0]["pid"], signal.SIGKILL)
    assert {rank["checkpoint"] for rank in world.ranks(restarts=2)} == {"7"}
    world.finish()


def test_a_node_that_joins_later_ends_a_wait_for_spares(start_world, shell_rank):
    world = start_world()
    cluster = world.cluster
    world.ranks()
    os.kill(world.launcher_pid(0), signal.SIGKILL)
    eventually(lambda: cluster.version("coupled") > 1)
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        address = "127.0.0.1:%d" % free.getsockname()[1]
    late = cluster.folder / "node3"
    with open(world.output, "a") as output:
        launcher = cluster.start([BIN / "pset", "launch", "--dir", late, "--slots", 2, "--",
                                  "sh", "-c", shell_rank], stdout=output, cwd=cluster.folder)
    cluster.start([BIN / "psetd", "--dir", late, "--listen", address, "--hosts-file",
                   cluster.dir / "hosts", "--key", cluster.dir / "key", "--allow-unnamed"],
                  stderr=subprocess.DEVNULL)
    assert [rank["node"] for rank in world.ranks(restarts=1)] == list("331122")
    world.finish()
    assert launcher.wait(PATIENCE_S) == 0


def test_a_spare_node_that_cannot_run_the_program_gives_way(start_world, shell_rank):
    world = start_world("--spare-nodes", 2, script=(
        'if [ $PSET_RESTARTS = 1 ] && [ $PSET_WORLD_RANK = 0 ]; then exit 127; fi' + shell_rank))
    world.ranks()
    os.kill(world.launcher_pid(0), signal.SIGKILL)
    world.ranks(restarts=2)
    world.finish()
    assert "this node leaves the job: rank 0 could not start here" in world.errors.read_text()


def test_signals_reach_the_ranks(start_world, shell_rank):
    world = start_world(
        script='trap "echo warned" USR1; trap "sleep 0.3; echo saved; exit" TERM' + shell_rank)
    world.ranks()
    world.run.send_signal(signal.SIGUSR1)
    eventually(lambda: world.output.read_text().count("warned") == 6)
    world.run.send_signal(signal.SIGINT)
    assert world.status() == 130
    assert world.output.read_text().count("saved") == 6


def test_a_script_with_crlf_is_not_called_missing(start_world, tmp_path):
    script = tmp_path / "script"
    script.write_bytes(b"#!/bin/sh\r\necho hello\r\n")
    script.chmod(0o755)
    world = start_world(program=[script])
    assert world.status() == 127 and "CRLF" in world.errors.read_text()


def test_output_that_cannot_be_written_is_not_lost_in_silence(make_cluster):
    cluster = make_cluster()
    with open("/dev/full", "w") as full:
        job = cluster.start([BIN / "pset", "run", "--mpi", "--nodes=1", "--dir", cluster.dir,
                             "--layout", cluster.layout(), "echo", "result"],
                            stdout=full, stderr=subprocess.PIPE)
    assert job.communicate(timeout=PATIENCE_S)[1].count("No space left") == 1
    assert job.returncode == 74


def test_a_node_has_one_launcher(start_world):
    world = start_world()
    world.ranks()
    second = world.cluster.pset("launch", "--", "true", node=1)
    assert second.returncode == 2 and "already has a launcher" in second.stderr
    world.finish()


@pytest.mark.parametrize("flags, program, words", [
    ([], ["./missing"], "cannot run ./missing"),
    ([], [], "give a program"),
    (["--slots", 1], ["true"], "6 ranks, which don't fit on 3 nodes of 1 slot"),
    (["--set", "cupled"], ["true"], "coupled"),
    (["--program", "ocean"], ["true"], "SET=COMMAND"),
    (["--program", "ocean= "], ["true"], "SET=COMMAND"),
    (["--program", "ocean=true", "--program", "ocean=false"], ["true"], "names ocean twice"),
    (["--program", "ocen=true"], ["true"], "ocean"),
    (["--program", "ocean=true"], [], "no program for the layout's ranks 4-5")])
def test_bad_input_starts_nothing(start_world, flags, program, words):
    world = start_world(*flags, program=program)
    assert world.status() == 2
    assert words in world.errors.read_text()
    assert not world.cluster.node(0).exists()
