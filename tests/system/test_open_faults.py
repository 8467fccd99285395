"""Unit tests of faults that are still there. GoogleTest can't expect a failure."""

import subprocess

import pytest
from harness import BIN, PATIENCE_S

SCRIPTS = BIN.parent / "test/test_sim"
# For each, its cause and a part of its failure.
FAULTS = {
    "NodesThatHearNobody": ("each puts off the others until it has failed once",
                            "elects_beside_the_deaf"),
    "LogsThatAreAllLost": ("a log is refilled only from a peer's disk", "of: stage.*voteless"),
    "ABusyCoordinator": ("its own work could explain its slow echoes", "has_successor"),
    "AJoinerThatDies": ("its seat counts from when it is logged, and the dead node's still does",
                        "of: stage.daemon.*in_touch"),
    "ATotalRestartUnder": ("each wave needs every seat", "eventually.*good_standing"),
    "AnUntetheredProcess": ("without its tether, a dead process looks like a frozen one",
                            "Actual: { 1, 2, 3 }"),
    "ASlowElectionEnds": ("only a coordinator can raise a lease's ceiling", "sound.node"),
    "ACoordinatorThatFreezes": ("the beat after a stall puts off elections, but renews no touch",
                                "is_out_of_touch"),
    "HeavyLossInADeepTree": ("without copies, no path may carry a beat for a node timeout",
                             "is_ever_out_of_touch"),
    "ANodeThatCannotHear": ("it looks like a node whose way in has a long queue", "stage.version"),
    "AShortOutageOfAVerySlow": ("observers' waves, pings and probes fill the link", "lag_left"),
    "AnOutageOfANearlyFull": ("the link has no room for the backlog", "lag_left"),
    "ADeadProcessBeside": ("a daemon without a log can't name who is missing",
                           "Actual: { 1, 2, 3, 4, 5, 6 }"),
}

pytestmark = pytest.mark.skipif(not SCRIPTS.exists(), reason="the unit tests are not built")


def check(program, name):
    done = subprocess.run([program, "--gtest_also_run_disabled_tests",
                           f"--gtest_filter=OpenFaults.DISABLED_{name}*"],
                          capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0 and "[  PASSED  ] 1 test." in done.stdout, done.stdout


@pytest.mark.parametrize("name", [
    pytest.param(name, marks=pytest.mark.xfail(reason=reason, match=match))
    for name, (reason, match) in FAULTS.items()])
def test_open_fault(name):
    check(SCRIPTS, name)


@pytest.mark.xfail(reason="a repair is planned and applied in one step", match="busy_ms")
def test_a_huge_repair_leaves_time_for_beats():
    check(SCRIPTS.with_name("test_planning"), "AHugeRepair")


def play_hiccups(seed):
    subprocess.run([BIN / "pset-sim", "--seed", seed, "--nodes", "9", "--faults", "cut briefly",
                    "lie to probes", "lose a fifth", "restart at once", "starve", "stall",
                    "lose the carrier"], check=True)


def test_flaps_under_packet_loss_evict_nobody_at_a_short_timeout():
    play_hiccups("45220380")
    play_hiccups("45220890")


def test_replies_that_are_lost_after_a_flap_evict_nobody():
    play_hiccups("7004")
    subprocess.run([BIN / "pset-sim", "--seed", "45201137", "--nodes", "5", "--faults",
                    "lose a fifth", "lose the carrier"], check=True)


@pytest.mark.parametrize("seed", ["42035480", "42045024", "44046457"])
def test_overlapping_hiccups_evict_nobody(seed):
    subprocess.run([BIN / "pset-sim", "--seed", seed], check=True)


@pytest.mark.parametrize("seed", ["61006671", "61049070"])
def test_an_unsent_commit_can_be_repeated_after_a_rejoin(seed):
    subprocess.run([BIN / "pset-sim", "--seed", seed], check=True)
