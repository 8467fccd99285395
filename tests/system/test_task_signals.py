"""How often a signal to a task's supervisor reaches its program."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import BIN, PATIENCE_S, eventually

# It prints each signal that it takes.
LISTENER = """
import os, signal, time, pset
for wanted in signal.SIGTERM, signal.SIGUSR1, signal.SIGURG:
    signal.signal(wanted, lambda *_, line=f"{wanted.name}\\n".encode(): os.write(1, line))
me = pset.attach()
print("ready", flush=True)
while True:
    time.sleep(0.01)
"""


def below(pid):
    for child in map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()):
        yield from (child, *below(child))


class Listener:
    def __init__(self, cluster):
        self.output = cluster.folder / "output"
        with self.output.open("w") as file:
            self.task = cluster.start_rank(
                0, 0, [BIN / "pset", "task", "--", sys.executable, "-c", LISTENER], stdout=file)
        self.lines(1)
        self.task.send_signal(signal.SIGURG)
        self.lines(2)

    def lines(self, count):
        eventually(lambda: len(self.output.read_text().split()) >= count)
        return self.output.read_text().split()

    def signal_all_below(self, sent):
        for pid in list(below(self.task.pid)):
            os.kill(pid, sent)
        self.lines(3)


@pytest.mark.parametrize("sent", [signal.SIGTERM, signal.SIGUSR1], ids=lambda sent: sent.name)
def test_a_signal_to_every_process_reaches_a_tasks_program_once(cluster, sent):
    listener = Listener(cluster)
    listener.task.send_signal(signal.SIGSTOP)  # so that two copies can't merge
    listener.task.send_signal(sent)
    listener.signal_all_below(sent)
    listener.task.send_signal(signal.SIGURG)  # no second copy would be passed on later than this
    listener.task.send_signal(signal.SIGCONT)
    assert listener.lines(4)[2:] == [sent.name, "SIGURG"]


def test_an_earlier_signal_to_a_tasks_processes_swallows_no_later_one(cluster):
    listener = Listener(cluster)
    listener.signal_all_below(signal.SIGTERM)
    time.sleep(2)  # beyond the time in which two count as one
    listener.task.terminate()
    assert listener.lines(4)[2:] == ["SIGTERM", "SIGTERM"]


def test_a_warning_reaches_a_tasks_program_that_sleeps_in_sigwait(cluster):
    task = cluster.start_rank(0, 0, [BIN / "pset", "task", "--", sys.executable, "-c", """
import signal, pset
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
me = pset.attach()
print("ready", flush=True)
print(signal.sigwait([signal.SIGUSR1]).name, flush=True)"""], stdout=subprocess.PIPE)
    assert task.stdout.readline() == "ready\n"
    task.send_signal(signal.SIGUSR1)
    assert task.communicate(timeout=PATIENCE_S)[0] == "SIGUSR1\n"


@pytest.mark.parametrize("word, blocked", [("end", 1 << signal.SIGTERM - 1), ("status", 0)])
def test_a_second_sigterm_cannot_kill_a_handlers_pset_end_while_it_loads(cluster, word, blocked):
    """`cat` stands in for the command, and shows the mask with which it was started."""
    (cluster.folder / "pset").symlink_to(shutil.which("cat"))
    (cluster.folder / word).symlink_to("/proc/self/status")
    script = f"cd {cluster.folder} && exec ./pset {word}"
    task = cluster.start_rank(0, 0, [BIN / "pset", "task", "--", "sh", "-c", script],
                              stdout=subprocess.PIPE)
    assert f"SigBlk:\t{blocked:016x}" in task.communicate(timeout=PATIENCE_S)[0]
