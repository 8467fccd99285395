"""Signals for launched ranks, where a stop can last until the test sends the next.

A node that stalls loses its lease, and continues all of its ranks when that is back. On a busy host
one SIGSTOP would therefore often be undone before it had caused a fault.
"""

import contextlib
import os
import select
import signal
import threading

STOP_EVERY_MS = 5

_held = {}  # by pid: what ends its stops, and the thread that sends them


def send(pid, number, lasting):
    if pid in _held:
        over, thread = _held.pop(pid)
        over.set()
        thread.join()
    if number != signal.SIGSTOP or not lasting:
        return os.kill(pid, number)
    process, over = os.pidfd_open(pid), threading.Event()
    signal.pidfd_send_signal(process, number)
    thread = threading.Thread(target=_keep_stopped, args=[process, over], daemon=True)
    _held[pid] = over, thread
    thread.start()


def _keep_stopped(process, over):
    exit_of_process = select.poll()
    exit_of_process.register(process)
    with contextlib.suppress(ProcessLookupError):
        while not exit_of_process.poll(STOP_EVERY_MS) and not over.is_set():
            signal.pidfd_send_signal(process, signal.SIGSTOP)
    os.close(process)
