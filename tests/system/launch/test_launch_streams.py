"""What launched ranks read, and what becomes of what they print."""

import os
import pty
import resource
import signal
import socket
import struct
import subprocess
import sys

import pytest
from harness import BIN, PATIENCE_S, eventually

ONE_RANK = '[[set]]\nname = "all"\nranks = "0"\n'


def launch(cluster, script, *prefix, **options):
    return cluster.start([*prefix, BIN / "pset", "launch", "--dir", cluster.node(0), "--slots=1",
                          "--", "sh", "-c", script], cwd=cluster.folder, **options)


def test_input_may_be_a_file_that_the_job_cannot_open(make_cluster):
    cluster = make_cluster().up(1, ONE_RANK)
    deck = cluster.folder / "deck"
    deck.write_text("steps = 100\n" * 1000)
    humble = ["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []
    with open(deck) as given:
        deck.chmod(0)
        launcher = launch(cluster, "wc -l; [ $PSET_RESTARTS = 1 ] || kill -KILL $$", *humble,
                          stdin=given, stdout=subprocess.PIPE)
    assert launcher.communicate(timeout=PATIENCE_S)[0].split() == ["1000", "1000"]


@pytest.mark.parametrize("make_ends", [
    os.pipe, lambda: [end.detach() for end in socket.socketpair()]], ids=["pipe", "socket"])
def test_each_world_reads_all_of_a_stream_on_whichever_node(start_world, make_ends):
    outlet, inlet = make_ends()
    world = start_world("--nodes", 1, "--spare-nodes", 1, layout=ONE_RANK, stdin=outlet, script="""
        [ $PSET_RESTARTS = 0 ] && { read -r line; echo $line; exec sleep 600; }
        cksum; [ $PSET_RESTARTS = 2 ] || kill -KILL $$""")
    os.close(outlet)
    deck = "".join(f"{line}\n" for line in range(5000))
    with open(inlet, "w") as writer:
        writer.write(deck)
    eventually(world.output.read_text)
    os.kill(world.launcher_pid(0), signal.SIGKILL)
    assert world.status() == 0
    whole = subprocess.run("cksum", input=deck, text=True, capture_output=True).stdout
    assert world.output.read_text() == "0\n" + 2 * whole


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_no_input_is_lost_with_a_launcher_that_is_passing_it_on(start_world, fault):
    source = "seq 6000000"
    with subprocess.Popen(source.split(), stdout=subprocess.PIPE) as writer:
        world = start_world("--nodes", 1, "--spare-nodes", 4, "--node-timeout", "500ms",
                            "--process-timeout", "1s", layout=ONE_RANK, stdin=writer.stdout,
                            script=f"""[ $PSET_RESTARTS -ge 4 ] && exec cksum
            head -c $((PSET_RESTARTS + 1))M >/dev/null
            kill -{int(fault)} $(cat $PSET_DIR/launcher.pid) & cat >/dev/null; exec sleep 600""")
        assert world.status() == 0
    assert world.output.read_text() == subprocess.getoutput(source + " | cksum") + "\n"


def test_a_frozen_launcher_holds_up_no_input_and_takes_none_when_it_wakes(start_world):
    outlet, inlet = os.pipe()
    world = start_world("--nodes", 1, "--spare-nodes", 1, "--process-timeout", "1s",
                        "--node-timeout", "500ms", layout=ONE_RANK, stdin=outlet,
                        script="echo ready; cat")
    os.close(outlet)
    eventually(world.output.read_text)
    os.kill(world.launcher_pid(0), signal.SIGSTOP)
    os.write(inlet, b"first\n")
    eventually(lambda: "first" in world.output.read_text())
    os.kill(world.launcher_pid(0), signal.SIGCONT)
    os.write(inlet, b"second\n")
    os.close(inlet)
    assert world.status() == 0 and world.output.read_text() == "ready\nready\nfirst\nsecond\n"


def test_input_that_cannot_be_kept_ends_the_job_at_a_restart(start_world):
    outlet, inlet = os.pipe()
    world = start_world("--nodes", 1, layout=ONE_RANK, stdin=outlet, script="""
        echo ready; cat; [ $PSET_RESTARTS = 1 ] || kill -KILL $$""")
    os.close(outlet)
    eventually(world.output.read_text)
    resource.prlimit(world.run.pid, resource.RLIMIT_FSIZE, (4096, 4096))
    os.write(inlet, 1000 * b"deck\n")
    os.close(inlet)
    assert world.status() == 1 and "than could be kept" in world.errors.read_text()
    assert world.output.read_text().count("deck") == 1000


def open_input(kind, text, path):
    if kind == "pipe":
        outlet, inlet = os.pipe()
        os.write(inlet, text)
        os.close(inlet)
        return outlet
    if kind == "terminal":
        keyboard, terminal = pty.openpty()
        os.write(keyboard, text + b"\x04")
        return terminal
    path.write_bytes(text)
    return os.open(path if kind == "file" else os.devnull, os.O_RDONLY)


@pytest.mark.parametrize("first, second, text, reader, status", [
    ("file", "null", b"", "cat", 1), ("pipe", "null", b"", "cat", 1),
    ("pipe", "pipe", b"", "cat", 1), ("terminal", "null", b"", "cat", 1),
    ("file", "file", b"dock\n", "cat", 1), ("file", "file", b"deck\nmore\n", "cat", 1),
    ("pipe", "pipe", b"deck\nmore\n", "cat", 1), ("pipe", "file", b"deck\nmore\n", "cat", 1),
    ("file", "pipe", b"deck\n", "cat", 0), ("pipe", "file", b"deck\n", "cat", 0),
    ("pipe", "null", b"", "echo deck", 0)])
def test_rank_0_reads_the_same_input_after_a_move_or_the_job_fails(make_cluster, first, second,
                                                                   text, reader, status):
    cluster = make_cluster().up(2, ONE_RANK)
    script = f"{reader}; echo end; [ $PSET_RESTARTS = 1 ] || exec sleep 600"
    old, new = (
        cluster.start([BIN / "pset", "launch", "--dir", cluster.node(node), "--slots=1", "--",
                       "sh", "-c", script], stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                      stdin=open_input(*given, cluster.folder / f"input{node}"))
        for node, given in enumerate([(first, b"deck\n"), (second, text)]))
    assert old.stdout.readline() == "deck\n"
    if b"more" in text and first == "pipe":  # which only differs if the first has been read out
        assert old.stdout.readline() == "end\n"
    old.kill()
    output, errors = new.communicate(timeout=PATIENCE_S)
    assert (new.returncode, output.split()) == (status, [] if status else ["deck", "end"])
    assert ("give every launcher the same input" in errors) == bool(status)


def launch_two(cluster, reader, *inputs):
    return [cluster.start([BIN / "pset", "launch", "--dir", cluster.node(node), "--slots=1", "--",
                           "sh", "-c", f"{reader}; [ $PSET_RESTARTS = 1 ] || exec sleep 600"],
                          stdin=given, stdout=subprocess.PIPE)
            for node, given in enumerate(inputs)]


@pytest.mark.parametrize("size", [1000000, 65 << 20])
@pytest.mark.parametrize("second, outcome", [(b"1\n", ("", 1)), (b"0\n", ("0\n", 0))])
def test_long_inputs_are_compared_to_their_ends(make_cluster, size, second, outcome):
    cluster = make_cluster().up(2, ONE_RANK)
    files = [os.open(cluster.folder / name, os.O_RDWR | os.O_CREAT) for name in ("old", "new")]
    for file, end in zip(files, [b"0\n", second], strict=True):
        os.pwrite(file, end, size)
    old, new = launch_two(cluster, "tail -c2", *files)
    assert old.stdout.readline() == "0\n"
    old.kill()
    assert (new.communicate(timeout=PATIENCE_S)[0], new.returncode) == outcome


def test_all_that_was_read_of_an_unfinished_pipe_is_compared(make_cluster):
    outlet, inlet = os.pipe()
    old, new = launch_two(make_cluster().up(2, ONE_RANK), "cat", outlet,
                          open_input("pipe", b"first\n1\n", None))
    for line in "first\n", "0\n":
        os.write(inlet, line.encode())
        assert old.stdout.readline() == line
    old.kill()
    assert (new.communicate(timeout=PATIENCE_S)[0].strip(), new.returncode) == ("", 1)


def test_an_input_differs_from_an_empty_pipe(make_cluster):
    old, new = launch_two(make_cluster().up(2, ONE_RANK), "wc -c", open_input("pipe", b"", None),
                          open_input("pipe", b"deck\n", None))
    assert old.stdout.readline() == "0\n"
    old.kill()
    assert (new.communicate(timeout=PATIENCE_S)[0], new.returncode) == ("", 1)


def test_a_pipe_too_long_to_compare_fails_the_job_on_another_node(make_cluster):
    cluster = make_cluster().up(2, ONE_RANK)
    writers = [cluster.start(["sh", "-c", f"head -c 65M /dev/zero; echo {node}"],
                             stdout=subprocess.PIPE) for node in range(2)]
    old, new = launch_two(cluster, "tail -c2", *(writer.stdout for writer in writers))
    assert old.stdout.readline() == "0\n"
    old.kill()
    assert (new.communicate(timeout=PATIENCE_S)[0], new.returncode) == ("", 1)


@pytest.mark.parametrize("size, outcome", [(0, ("A\n", 0)), (2 << 20, ("", 1))],
                         ids=["short", "long"])
def test_no_world_reads_an_input_file_that_was_rewritten(make_cluster, size, outcome):
    cluster = make_cluster().up(1, ONE_RANK)
    deck = cluster.folder / "deck"
    deck.write_bytes(b"A\n" + bytes(size))
    with open(deck) as given:
        launcher, = launch_two(cluster, "head -n1", given)
    assert launcher.stdout.readline() == "A\n"
    deck.write_bytes(b"B\n" + bytes(size))
    cluster.json("restart")
    assert (launcher.communicate(timeout=PATIENCE_S)[0].lstrip(), launcher.returncode) == outcome


@pytest.mark.parametrize("size", [100, 64 << 20, 65 << 20])
def test_an_input_that_breaks_off_fails_the_job(make_cluster, size):
    with socket.create_server(("127.0.0.1", 0)) as server:
        reader = socket.create_connection(server.getsockname())
        writer = server.accept()[0]
    with reader, writer:
        launcher = launch(make_cluster().up(1, ONE_RANK), f"head -c {size} | wc -c; cat",
                          stdin=reader, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        writer.sendall(bytes(size))
        assert launcher.stdout.readline() == f"{size}\n"
        writer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    errors = launcher.communicate(timeout=PATIENCE_S)[1]
    assert (launcher.returncode, "broke off" in errors) == (1, True)


@pytest.mark.parametrize("kind, text, reader, outcome", [
    ("null", b"", "cat", ("", 1)), ("pipe", b"", "cat", ("", 1)),
    ("pipe", b"deck", "cat", ("deck", 0)), ("null", b"", "echo unread", ("unread", 0))])
def test_a_spares_empty_input_does_not_stand_for_one_that_was_never_seen(make_cluster, kind, text,
                                                                         reader, outcome):
    cluster = make_cluster().up(2, 'startup_limit = "1s"\n[[set]]\nname = "all"\nranks = "0-1"\n')
    spare = cluster.start(
        [BIN / "pset", "launch", "--dir", cluster.node(1), "--slots=2", "--first-rank=1", "--",
         "sh", "-c", f"[ $PSET_WORLD_RANK = 1 ] || {reader}"],
        stdin=open_input(kind, text, cluster.folder / "input"), stdout=subprocess.PIPE)
    assert (spare.communicate(timeout=PATIENCE_S)[0].strip(), spare.returncode) == outcome


def test_a_launcher_without_rank_0_does_not_hold_up_the_writer_of_its_input(make_cluster):
    """srun writes to all launchers in step, so rank 0 would wait with it."""
    cluster = make_cluster().up(2, ONE_RANK)
    writer = cluster.start(["head", "-c", "1M", "/dev/zero"], stdout=subprocess.PIPE)
    cluster.start([BIN / "pset", "launch", "--dir", cluster.node(1), "--slots=1", "--first-rank=1",
                   "true"], stdin=writer.stdout)
    assert writer.wait(PATIENCE_S) == 0


def test_a_stream_too_long_to_repeat_ends_the_job_at_a_restart(start_world):
    with subprocess.Popen(["head", "-c", "65M", "/dev/zero"], stdout=subprocess.PIPE) as source:
        world = start_world("--nodes", 1, layout=ONE_RANK, stdin=source.stdout,
                            script="wc -c; [ $PSET_RESTARTS = 1 ] || kill -KILL $$")
        assert world.status() == 1
    assert world.output.read_text() == f"{65 << 20}\n"
    assert "give it as a file" in world.errors.read_text()


@pytest.mark.parametrize("closing", ["<&-", "<&- >&- 2>&-"])
def test_standard_descriptors_may_be_closed(make_cluster, closing):
    cluster = make_cluster().up(1, ONE_RANK)
    launcher = launch(cluster, "readlink /proc/self/fd/0 >input; seq 20000 >&2; cat",
                      "sh", "-c", f'exec "$@" {closing}', "sh", stderr=subprocess.DEVNULL)
    assert launcher.wait(20) == 0
    assert (cluster.folder / "input").read_text() == "/dev/null\n"


def test_long_lines_of_several_nodes_stay_whole_in_one_pipe(make_cluster):
    cluster = make_cluster()
    printer = ("import os\nline = 20000 * os.environ['PSET_WORLD_RANK'] + '\\n'\n"
               "for _ in range(100): os.write(1, line.encode())")
    job = cluster.start_pset("run", "--mpi", "--layout", cluster.layout(), "--", sys.executable,
                             "-c", printer)
    lines = job.communicate(timeout=PATIENCE_S)[0].splitlines()
    assert len(lines) == 600 and {(len(line), len(set(line))) for line in lines} == {(20000, 1)}


def test_a_launcher_that_lost_output_does_not_succeed(make_cluster):
    with open("/dev/full", "w") as full:
        launcher = launch(make_cluster().up(1, ONE_RANK), "echo result", stdout=full)
    assert launcher.wait(PATIENCE_S) == 74


def test_mpi_abort_with_0_is_told_of(start_world, probe):
    world = start_world(program=[probe, ".", "5", "abort", "0"])
    assert world.status() == 1
    assert "rank 5 (atmosphere/1, on node 2) called MPI_Abort" in world.errors.read_text()


@pytest.mark.parametrize("probe", ["open-mpi-5"], indirect=True)
def test_open_mpis_own_messages_come_out(start_world, probe):
    world = start_world(program=[probe, ".", "5", "abort", "3"])
    assert world.status() == 3
    assert "MPI_ABORT was invoked on rank 5" in world.errors.read_text()


def test_progress_marks_show_while_they_keep_coming(start_world):
    world = start_world("--nodes", 1, layout=ONE_RANK,
                        script="until [ -e stop ]; do printf .; sleep 0.02; done")
    eventually(world.output.read_text, 20)
    world.finish()


def test_a_stall_amid_a_flood_of_output_splits_no_line(start_world):
    # Rank 1's line comes while rank 0 stands still in the middle of its own.
    world = start_world("--nodes", 1, "--trust-wrapper", layout=ONE_RANK.replace('"0"', '"0-1"'),
                        script="""
        if [ $PSET_WORLD_RANK = 0 ]; then
          printf %04000d 0; sleep 0.3; touch stalled
          until grep -q between output; do sleep 0.01; done; echo
        else
          until [ -e stalled ]; do sleep 0.01; done; echo between
        fi""")
    assert world.status() == 0
    assert world.output.read_text().splitlines() == ["between", 4000 * "0"]


def test_a_rank_may_enlarge_its_input_pipe(start_world):
    reader = ("import fcntl, sys; fcntl.fcntl(0, fcntl.F_SETPIPE_SZ, 1 << 16)\n"
              "print(sum(map(int, sys.stdin)))")
    with subprocess.Popen(["seq", "100000"], stdout=subprocess.PIPE) as source:
        world = start_world("--nodes", 1, layout=ONE_RANK, stdin=source.stdout,
                            program=[sys.executable, "-c", reader])
        assert world.status() == 0
    assert world.output.read_text() == "5000050000\n"
