"""Keeps a dead process from its parent, as a thread does that is slow to free its memory."""

import contextlib
import ctypes
import os
import signal

import pytest

PTRACE_CONT, PTRACE_SEIZE = 7, 0x4206


@contextlib.contextmanager
def slow_to_go(pid):
    if ctypes.CDLL(None).ptrace(PTRACE_SEIZE, pid, None, None) != 0:
        pytest.skip("ptrace is not allowed")
    try:
        yield
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)


def await_zombie(pid):
    """Inside slow_to_go, where any signal stops the process for us, even SIGCONT."""
    while os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT).si_code == os.CLD_TRAPPED:
        ctypes.CDLL(None).ptrace(PTRACE_CONT, pid, None, None)
