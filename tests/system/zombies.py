"""Keeps a dead process from its parent, as a thread does that is slow to free its memory."""

import contextlib
import ctypes
import os
import signal

import pytest

PTRACE_SEIZE = 0x4206


@contextlib.contextmanager
def slow_to_go(pid):
    if ctypes.CDLL(None).ptrace(PTRACE_SEIZE, pid, None, None) != 0:
        pytest.skip("ptrace is not allowed")
    try:
        yield
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
