"""What `pset run` exits with when its program does not end the job."""

import os
import signal
import subprocess
import sys

import pytest
from harness import BIN

LAYOUT = """
[[set]]
name = "ocean"
ranks = "0-1"
[[set]]
name = "io"
ranks = "2-3"
on_failure = "shrink"
[[set]]
name = "all"
union = ["ocean", "io"]
"""
# The ranks that are named in its arguments abort, once the sets are there.
PROGRAM = """
import os, sys, pset
me = pset.attach()
while "all" not in (view := me.latest()) or not view.sets_of(me.id):
    me.wait()
if os.environ["PSET_RANK"] in sys.argv:
    os.abort()
me.leave()
"""


@pytest.mark.parametrize("spares, aborting, status", [
    (0, "0 1", 128 + signal.SIGABRT), (0, "0", 128 + signal.SIGABRT), (0, "2 3", 0),
    (1, "0", 0), (1, "0 4", 128 + signal.SIGABRT)])
def test_it_succeeds_only_if_every_rank_that_cannot_shrink_is_finished(
        make_cluster, spares, aborting, status):
    cluster = make_cluster()
    done = cluster.pset("run", "--layout", cluster.layout(LAYOUT), "--spares", spares, "--",
                        sys.executable, "-c", PROGRAM, *aborting.split())
    assert done.returncode == status, done.stderr


# Rank 1 aborts, once rank 0 has deleted its set, or a second after the spare has exited unheard.
SUBTLE = """
import os, signal, sys, time, pset
rank, me = os.environ["PSET_RANK"], pset.attach()
while (view := me.latest()).epoch == 0:
    me.wait()
if rank == "0" and sys.argv[1] == "delete":
    me.publish(pset.Change().delete(view["ocean"]))
if rank == "0" and sys.argv[1] == "remake":
    me.publish(pset.Change().delete(view["ocean"]))
    me.publish(pset.Change().create("ocean", [me.id]))
    open(sys.argv[2], "w").close()
if rank == "1":
    while "ocean" in me.latest() and not os.path.exists(sys.argv[2]):
        time.sleep(0.02)
    time.sleep(1)
    os.abort()
if rank == "2" and sys.argv[1] == "spare":
    daemon = int(open(os.environ["PSET_DIR"] + "/pid").read())
    os.kill(daemon, signal.SIGSTOP)
    os.system(f"touch {sys.argv[2]}; setsid sh -c 'sleep 2; kill -CONT {daemon}' >&- 2>&- &")
    time.sleep(0.1)
    os._exit(0)
while sys.argv[1] == "spare" and me.latest()["ocean"].version == 1:
    time.sleep(0.02)
me.leave()
"""


@pytest.mark.parametrize("how", ["delete", "remake", "spare"])
def test_neither_a_deleted_set_nor_a_dead_spare_hides_a_failure(make_cluster, how):
    cluster = make_cluster()
    layout = cluster.layout('[[set]]\nname = "ocean"\nranks = "0-1"\n')
    done = cluster.pset("run", "--nodes", 3, "--layout", layout, "--spares", int(how == "spare"),
                        "--", sys.executable, "-c", SUBTLE, how, cluster.folder / "gone")
    assert done.returncode == 128 + signal.SIGABRT, done.stderr


def test_a_spare_finishes_a_rank_whose_wrapper_exits_last(make_cluster):
    cluster = make_cluster()
    lingers = '"$@" || { status=$?; sleep 3; exit $status; }'
    done = cluster.pset("run", "--layout", cluster.layout(LAYOUT), "--spares", 1, "--",
                        "sh", "-c", lingers, "sh", sys.executable, "-c", PROGRAM, 0)
    assert done.returncode == 0, done.stderr


def test_an_idle_spare_whose_exit_is_seen_late_changes_no_status(make_cluster):
    cluster = make_cluster()
    layout = cluster.layout('[[set]]\nname = "ocean"\nranks = "0-1"\n')
    done = cluster.pset("run", "--nodes", 3, "--layout", layout, "--spares", 1, "--",
                        "sh", "-c", '"$@" && sleep 4', "sh",
                        sys.executable, "-c", SUBTLE, "spare", cluster.folder / "gone")
    assert done.returncode == 128 + signal.SIGABRT, done.stderr


def test_a_spare_that_died_with_its_daemon_does_not_hide_a_failure(make_cluster):
    cluster = make_cluster()
    layout = cluster.layout('[[set]]\nname = "ocean"\nranks = "0-1"\n')
    program = """import os, signal, time, pset
me = pset.attach()
if me.id == 3:
    while not os.path.exists(os.environ["PSET_DIR"] + "/../met"):
        time.sleep(0.02)
    os.kill(int(open(os.environ["PSET_DIR"] + "/pid").read()), signal.SIGKILL)
    os.kill(int(open(os.environ["PSET_DIR"] + "/../node1/victim").read()), signal.SIGKILL)
    os._exit(0)
with open(os.environ["PSET_DIR"] + "/victim", "w") as victim:
    victim.write(str(os.getpid()))
me.rebuild("ocean")
open(os.environ["PSET_DIR"] + "/../met", "w").close()
while me.latest()["ocean"].version == 1:
    time.sleep(0.02)
me.leave()"""
    # The spare gets the rank long before its node is missed, and its wrapper exits after that.
    done = cluster.pset("run", "--layout", layout, "--spares", 1, "--node-timeout", "20s", "--",
                        "sh", "-c", '"$@" && sleep 2', "sh", sys.executable, "-c", program)
    assert done.returncode == 128 + signal.SIGKILL, done.stderr


# Rank 0 leaves, and takes that long over its results. Rank 1 adds a spare of another launch.
WRITER = """
import os, subprocess, sys, time, pset
me = pset.attach()
if os.environ["PSET_RANK"] == "1":
    spare = "import pset; me = pset.attach(launch=1); print(flush=True); me.rebuild('ocean')"
    subprocess.Popen([sys.executable, "-c", spare], start_new_session=True,
                     stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout.readline()
me.rebuild("ocean")
me.leave()
if os.environ["PSET_RANK"] == "0":
    time.sleep(float(sys.argv[1]))
"""


@pytest.mark.parametrize("patience", ["60s", "2s"])
def test_a_rank_that_has_left_is_finished_only_once_it_has_exited(make_cluster, patience):
    cluster = make_cluster()
    layout = cluster.layout('[[set]]\nname = "ocean"\nranks = "0-1"\n')
    done = cluster.pset("run", "--layout", layout, "--patience", patience, "--grace", "1s", "--",
                        sys.executable, "-c", WRITER, 4)
    assert done.returncode == 0 and "every process has exited" in done.stdout, done.stderr


@pytest.mark.parametrize("status", [0, 75])
def test_a_closing_line_that_cannot_be_written_changes_no_status(make_cluster, status):
    cluster = make_cluster()
    layout = cluster.layout('[[set]]\nname = "ocean"\nranks = "0"\n')
    with open("/dev/full", "w") as full:
        for words in (["run", "--layout", layout, "--", "sh", "-c", f"exit {status}"],
                      ["wait", "--patience=0"]):
            done = subprocess.run([BIN / "pset", words[0], "--dir", cluster.dir, *words[1:]],
                                  stdout=full, stderr=subprocess.PIPE, text=True)
            assert done.returncode == status and "No space" in done.stderr


def test_a_reader_that_has_gone_changes_no_status(make_cluster):
    cluster = make_cluster()
    layout = cluster.layout('[[set]]\nname = "ocean"\nranks = "0"\n')
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "w") as pipe:
        for program, status in ("exit 75", 75), ("echo lost; exit 0", 128 + signal.SIGPIPE):
            for words in (["run", "--layout", layout, "--", "sh", "-c", program],
                          ["wait", "--patience=0"]):
                assert subprocess.call([BIN / "pset", words[0], "--dir", cluster.dir, *words[1:]],
                                       stdout=pipe, stderr=pipe) == status


@pytest.mark.parametrize("label", ["launch=1", "rank=0"])
def test_a_job_ends_with_only_a_spare_of_another_label_left(make_cluster, label):
    cluster = make_cluster()
    layout = cluster.layout('[[set]]\nname = "ocean"\nranks = "0"\n')
    program = f"""import os, pset
me = pset.attach(role=pset.Role.SPARE, {label}) if os.environ["PSET_RANK"] == "1" else pset.attach()
me.rebuild("ocean")
me.leave()"""
    done = cluster.pset("run", "--layout", layout, "--spares", 1, "--patience", "4s", "--",
                        sys.executable, "-c", program)
    assert "only idle spares" in done.stdout + done.stderr


def test_a_job_ends_with_only_a_process_left_that_was_taken_out(make_cluster):
    cluster = make_cluster()
    layout = cluster.layout('[[set]]\nname = "ocean"\nranks = "0-1"\n')
    program = """import pset
me = pset.attach()
ocean = me.rebuild("ocean").set
if me.id == 1:
    me.publish(pset.Change().remove(ocean, [2]))
    me.leave()
else:
    while me.id in me.latest()["ocean"]:
        pass
    me.rebuild("ocean", newer_than=ocean.version)"""
    run = cluster.start_pset("run", "--layout", layout, "--patience", "1s", "--",
                             sys.executable, "-c", program)
    assert run.wait(8) == 0
