"""What a rank leaves running has --linger, unless it is the program or has detached."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import pytest
from harness import BIN, PATIENCE_S, eventually, is_running

ONE_RANK = '[[set]]\nname = "all"\nranks = "0"\n'
LINES = "".join(f"{number + 1}\n" for number in range(1000))
HIDDEN = (f"exec {sys.executable} -c 'import ctypes; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0); "
          "print(*range(1, 1001), sep=chr(10))'")
THREADED = (f"{sys.executable} -c 'import sys, threading; "
            "threading.Timer(1, sys.stdout.write, [sys.stdin.read()]).start()'")


@pytest.fixture
def start(start_world):
    def start(script, *flags):
        return start_world("--nodes", 1, *flags, layout=ONE_RANK, program=["bash", "-c", script])
    return start


def pid_in(world, name):
    path = world.cluster.folder / name
    return int(eventually(lambda: path.exists() and path.read_text()))


@pytest.mark.parametrize("status", [0, 3])
@pytest.mark.parametrize("wrapper", [pytest.param(script, id=name) for name, script in {
    "tee": "exec > >(sleep 0.3; tee log); seq 1000",
    "chain": "seq 1000 > >(sleep 0.3 </dev/null; gzip | gunzip | tee log)",
    "copy": "seq 1000 >part; (sleep 1; tee log <part) & true",
    "closed-pipe": "seq 1000 > >(cat >part; exec <&-; sleep 1; tee log <part)",
    "subshell": "mkfifo p; (cat p | (cat >part; sleep 1); tee log <part) & seq 1000 >p",
    "starved": "mkfifo p; nice -n 19 cat p | tee log & seq 1000 >p",
    "threads": f"seq 1000 > >({THREADED} | tee log)",
    "hidden-writer": f"({HIDDEN}) > >(cat >part; sleep 1; tee log <part)"}.items()])
def test_what_a_rank_leaves_may_finish(start, wrapper, status):
    world = start(f"{wrapper}; exit {status}", "--grace", "0")
    assert world.status() == status
    assert world.output.read_text() == (world.cluster.folder / "log").read_text() == LINES


@pytest.mark.parametrize("status, final", [(0, 74), (3, 3)])
def test_what_outlasts_the_linger_is_named_and_killed(start, status, final):
    world = start(f"sleep 600 & echo $! >monitor; exit {status}", "--linger", "2s", "--grace", "1h")
    assert world.status() == final
    monitor = pid_in(world, "monitor")
    waiting, killed = world.errors.read_text().splitlines()[:2]
    assert "waiting up to 2s" in waiting and f"sleep (pid {monitor})" in waiting
    assert "killed" in killed and f"sleep (pid {monitor})" in killed
    assert not is_running(monitor)


@pytest.mark.parametrize("monitor", [
    "sleep 600", "timeout 600 sleep 600", "while :; do load=$(sleep 600 | tail -1); done"],
    ids=["plain", "own-group", "loop"])
def test_linger_0_kills_at_once_and_keeps_the_status(start, monitor):
    world = start(f"{monitor} & echo $! >monitor", "--linger", "0", "--grace", "1h")
    assert world.status() == 0
    assert not is_running(pid_in(world, "monitor")) and "killed" in world.errors.read_text()


def test_a_filter_whose_pipe_is_held_open_does_not_lose_output_in_silence(start):
    world = start("exec > >(tac); sleep 600 & seq 1000", "--linger", "1s")
    assert world.status() == 74 and "tac (pid" in world.errors.read_text()


@pytest.mark.parametrize("model", ["mpich"], indirect=True)
@pytest.mark.parametrize("program, flags", [("{} init finalize", []), ("", ["--trust-wrapper"])],
                         ids=["mpi", "trusted"])
def test_what_has_detached_is_left_alone_after_a_clean_end(start, model, program, flags):
    world = start("""setsid timeout 60 sh -c 'until [ -e go ]; do sleep 0.05; done; touch copied' &
                     """ + program.format(model), "--linger", "1h", *flags)
    assert world.status() == 0
    said = world.other_errors().splitlines()
    assert all(line.startswith("pset: the job does not wait for `") for line in said), said
    assert bool(said) == (not flags)
    (world.cluster.folder / "go").touch()
    eventually((world.cluster.folder / "copied").exists, 20)


def test_what_has_detached_is_left_alone_though_a_signal_comes_with_the_end(make_cluster):
    cluster = make_cluster().up(2, '[[set]]\nname = "all"\nranks = "0-1"\n', "--node-timeout=30s",
                                "--process-timeout=60s")
    script = """[ $PSET_WORLD_RANK = 0 ] || exec sleep 600
                setsid timeout 60 sh -c 'until [ -e go ]; do sleep 0.05; done; touch copied' &"""
    launchers = [cluster.start([BIN / "pset", "launch", "--dir", cluster.node(node), "--slots=1",
                                "--trust-wrapper", "sh", "-c", script], cwd=cluster.folder,
                               stdin=subprocess.DEVNULL) for node in range(2)]
    eventually(lambda: [one["ranks"] for one in cluster.status()["stuck"]] == ["1"])
    launchers[0].send_signal(signal.SIGSTOP)
    launchers[0].terminate()
    cluster.json("end", "--status=7")
    launchers[1].wait(PATIENCE_S)
    launchers[0].send_signal(signal.SIGCONT)
    launchers[0].wait(PATIENCE_S)
    (cluster.folder / "go").touch()
    eventually((cluster.folder / "copied").exists, 20)


def test_what_has_detached_cannot_hold_the_launcher_by_printing(start):
    world = start("setsid timeout 60 sh -c 'while echo; do :; done' &", "--trust-wrapper")
    assert world.run.wait(30) == 0


@pytest.mark.parametrize("model", ["mpich", "open-mpi-4"], indirect=True)
@pytest.mark.parametrize("wrapper", ["{} {} &", "setsid {} {} &", "exec {} detach {}"],
                         ids=["background", "setsid", "daemon"])
def test_a_program_that_still_runs_is_waited_for_without_a_limit(start_world, model, wrapper):
    world = start_world("--nodes", 2, "--linger", "1s",
                        layout='[[set]]\nname = "all"\nranks = "0-1"\n',
                        script=wrapper.format(model, "sleep=2 init finalize sleep=2 say=result"))
    assert world.status() == 0 and world.output.read_text() == 2 * "result\n"


@pytest.mark.parametrize("rest", ["exit", "exit 3", "wait"], ids=["lingering", "failed", "running"])
def test_everything_of_a_replaced_world_is_killed_at_once(start, rest):
    world = start(f"""[ $PSET_RESTARTS = 0 ] || {{ ! kill -0 $(cat filter detached); exit; }}
                      setsid sleep 60 & echo $! >detached
                      sleep 600 | cat & echo $! >filter; {rest}""",
                  "--spare-nodes", 1, "--linger", "1h", "--grace", "1h")
    pids = [pid_in(world, name) for name in ("detached", "filter")]
    world.cluster.json("drain", 0)
    assert world.run.wait(20) == 0 and not any(map(is_running, pids))


@pytest.mark.parametrize("fault", ["kill -9 $$", f"{BIN}/pset drain 0; sleep 600"],
                         ids=["crash", "drain"])
def test_what_detached_on_a_finished_node_is_killed_if_the_world_restarts(start_world, fault):
    world = start_world("--nodes", 2, "--spare-nodes", 1,
                        layout='[[set]]\nname = "all"\nranks = "0-1"\n', script=f"""
        case $PSET_RESTARTS$PSET_WORLD_RANK in
            00) setsid sleep 60 & echo $! >detached;;
            01) sleep 2; {fault};;
        esac""")
    assert world.status() == 0 and not is_running(pid_in(world, "detached"))


def test_leftovers_that_die_with_their_warden_are_a_crash(start):
    world = start("[ $PSET_RESTARTS = 1 ] || { sleep 600 & echo $PPID >warden; }")
    eventually(lambda: "waiting" in world.errors.read_text())
    os.kill(pid_in(world, "warden"), signal.SIGKILL)
    assert world.status() == 0 and "restarting" in world.errors.read_text()


def test_a_rank_that_opens_its_terminal_does_not_hang_up_on_its_filter(start):
    world = start("""exec 3<>/dev/stdout 4> >(touch open; sleep 0.5; cat)
                     until [ -e open ]; do sleep 0.05; done; echo result >&4""")
    assert world.status() == 0 and world.output.read_text() == "result\n"


def test_a_filter_may_wait_for_a_slow_reader(make_cluster):
    cluster = make_cluster().up(1, ONE_RANK)
    launcher = cluster.start(
        [BIN / "pset", "launch", "--dir", cluster.node(0), "--slots=1", "--linger=1s", "bash", "-c",
         "seq 200000 > >(tac); touch exited"],
        cwd=cluster.folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    eventually((cluster.folder / "exited").exists)
    time.sleep(2.5)
    assert len(launcher.communicate(timeout=PATIENCE_S)[0].split()) == 200000
    assert launcher.returncode == 0


def test_slots_do_without_terminals_if_there_are_too_few(make_cluster):
    private = ["unshare", "--mount", "sh", "-c", """
               mount -t devpts -o newinstance,max=2 - /dev/pts &&
               mount --bind /dev/pts/ptmx /dev/ptmx && exec "$@" """, "sh"]
    if subprocess.run([*private, "true"], capture_output=True).returncode:
        pytest.skip("it takes root, for a mount namespace")
    cluster = make_cluster()
    job = cluster.start([*private, BIN / "pset", "run", "--mpi", "--dir", cluster.dir, "--layout",
                         cluster.layout(), "echo", "result"],
                        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    assert job.communicate(timeout=PATIENCE_S)[0] == 6 * "result\n" and job.returncode == 0


def test_a_program_in_its_own_group_goes_when_all_of_pset_is_killed_at_once(make_cluster, model):
    cluster = make_cluster().up(1, ONE_RANK)
    script = f"""echo $PPID >warden
                 setsid {model} init say=ready sleep=60 >said & echo $! >program; wait"""
    launcher = cluster.start([BIN / "pset", "launch", "--dir", cluster.node(0), "--slots=1",
                              "sh", "-c", script], cwd=cluster.folder, stdin=subprocess.DEVNULL)
    said = cluster.folder / "said"
    eventually(lambda: said.exists() and said.read_text())
    warden, program = (int((cluster.folder / name).read_text()) for name in ("warden", "program"))
    ours = [launcher.pid, os.getpgid(warden), warden]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in ours:
            with contextlib.suppress(ProcessLookupError):  # the warden dies with its parent
                os.kill(pid, number)
    eventually(lambda: not is_running(program), 10)
