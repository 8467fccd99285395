"""How soon pset_check tells of a lost majority."""

import os
import signal
import time

import pset
import pytest
from harness import eventually


@pytest.mark.xfail(reason="a stall lengthens the election timeout, and so this", strict=False)
def test_a_daemon_that_has_stalled_reports_a_lost_majority_after_the_node_timeout(job):
    with pset.attach(job.node(0), role=pset.Role.OBSERVER) as tool:
        ocean = tool.latest()["ocean"]
        os.kill(job.daemon_pid(0), signal.SIGSTOP)
        time.sleep(0.7)
        os.kill(job.daemon_pid(0), signal.SIGCONT)
        tool.latest()
        for node in (1, 2):
            job.kill_daemon(node)
        lost_at = time.monotonic()
        eventually(lambda: tool.check(ocean) == pset.State.OUT_OF_TOUCH)
        assert time.monotonic() - lost_at < 1.1
