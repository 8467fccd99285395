"""The simulator's scripts of faults that are still there. GoogleTest can't expect a failure."""

import subprocess

import pytest
from harness import BIN, PATIENCE_S

SCRIPTS = BIN.parent / "test/test_sim"
FAULTS = {
    "ACoordinatorThatCanSendNoEntries": "its successor counts the process timeout afresh",
    "ARestartDoesNotWaitForOneFullDisk": "a restart needs every daemon to sync the term",
    "ARecoveryDoesNotWaitForOneHungDisk": "it needs the vote of all who answer the operator",
    "AShortCutJustAfterANewFirewall": "until the firewall is known, that looks like a death",
    "AnUntetheredProcess": "without its tether, a dead process looks like a frozen one",
}


@pytest.mark.skipif(not SCRIPTS.exists(), reason="the unit tests are not built")
@pytest.mark.parametrize("name", [pytest.param(name, marks=pytest.mark.xfail(reason=reason))
                                  for name, reason in FAULTS.items()])
def test_open_fault(name):
    done = subprocess.run([SCRIPTS, "--gtest_also_run_disabled_tests",
                           f"--gtest_filter=OpenFaults.DISABLED_{name}*"],
                          capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stdout
