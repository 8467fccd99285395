"""How often a signal to a task's supervisor reaches its program."""

import os
import signal
import sys
from pathlib import Path

import pytest
from harness import BIN, eventually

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


@pytest.mark.parametrize("sent", [signal.SIGTERM, signal.SIGUSR1], ids=lambda sent: sent.name)
def test_a_signal_to_every_process_reaches_a_tasks_program_once(cluster, sent):
    output = cluster.folder / "output"
    with output.open("w") as file:
        task = cluster.start_rank(
            0, 0, [BIN / "pset", "task", "--", sys.executable, "-c", LISTENER], stdout=file)

    def await_lines(count):
        eventually(lambda: len(output.read_text().split()) >= count)

    await_lines(1)
    task.send_signal(signal.SIGURG)
    await_lines(2)
    for pid in list(below(task.pid)):
        os.kill(pid, sent)
    await_lines(3)
    task.send_signal(sent)
    task.send_signal(signal.SIGURG)  # its number is greater, so it comes after any second copy
    await_lines(4)
    assert output.read_text().split() == ["ready", "SIGURG", sent.name, "SIGURG"]
