"""A daemon under LeakSanitizer, which needs no build of its own."""

import ctypes.util
import os

import pytest
from by_hand import Job
from harness import PATIENCE_S

SANITIZER = ctypes.util.find_library("lsan")


@pytest.mark.skipif(not SANITIZER, reason="the compiler came without LeakSanitizer")
def test_a_daemon_leaks_nothing_of_its_options(make_cluster):
    job = Job(make_cluster(), [1], LD_PRELOAD=SANITIZER)
    os.mkfifo(job.dir(1))  # so it exits before it has threads, whose memory would count too
    job.spawn(1).wait(PATIENCE_S)
    assert "serving" in job.messages(1)
    assert "detected memory leaks" not in job.messages(1)
