"""Forged histories, which show that each check of tests/mpi/flush-chains can fail, and that it
accepts the excuses that the manual gives."""

import sys

import pytest
from harness import ROOT

sys.path.append(str(ROOT / "tests/mpi"))
from chains import oracle  # noqa: E402
from chains.history import WRAPPER, Blow, History, Record, Run, Story  # noqa: E402


class Forgery:
    """A sound chain of one world with two ranks. The first job flushes checkpoint 1, commits 2, and
    at its time limit seals 3 and exits with 75. The second goes on from there, and finishes."""

    def __init__(self):
        self.records = []
        self.begin(1, "a", 0)
        self.step(2, "a", 1)
        self.say(3, "a", "flushed", 1, ranks=[0])
        self.step(4, "a", 2)
        self.say(11, "a", "sealed", 3)
        self.say(11.1, "a", "exits", 75)
        self.first = Run(0, ending="time_limit", ending_at=10, over_at=12, status=75,
                         is_requeued=True, on_disk={"w": 3})
        self.begin(101, "z", 3)
        self.step(102, "z", 4)
        self.finish(104, "z", 5)
        self.second = Run(100, ending="finish", ending_at=103, over_at=110, status=0,
                          finished={"w": 110}, on_disk={"w": 5})

    def say(self, time, attempt, what, number, ranks=(0, 1)):
        self.records += [Record(time, attempt, f"node{rank}", rank, what, number) for rank in ranks]

    def unsay(self, attempt, *kinds):
        self.records = [record for record in self.records
                        if record.attempt != attempt or record.what not in kinds]

    def begin(self, time, attempt, number):
        self.say(time, attempt, "starts", 0)
        self.say(time + 0.1, attempt, "begins", number)

    def step(self, time, attempt, number):
        self.say(time, attempt, "sealed", number)
        self.say(time + 0.1, attempt, "committed", number, ranks=[0])

    def finish(self, time, attempt, number):
        self.say(time, attempt, "sealed", number)
        self.say(time + 0.1, attempt, "stops", number)
        self.say(time + 0.2, attempt, "result", oracle.faultless_result("w", 2, number))
        self.say(time + 0.3, attempt, "exits", 0)

    def go_on_from(self, number, on_disk=None):
        self.first.on_disk = {"w": number if on_disk is None else on_disk}
        self.unsay("z", "begins")
        self.say(101.1, "z", "begins", number)

    def kill(self, time):
        self.unsay("a", "exits")
        self.first.killed_at = self.first.over_at = time
        self.first.status, self.first.is_requeued = None, False

    def restart(self, number, *blows):
        """The first job's last seal is then that of its second attempt."""
        self.records = [record._replace(attempt="b") if 10 < record.time < 12 else record
                        for record in self.records]
        self.begin(8, "b", number)
        self.first.blows += blows

    def failed_checks(self):
        history = History([Story("w", 2, self.records)], [self.first, self.second])
        return {check for check, _ in oracle.judge(history)}


FORGERIES = []


def fails(*checks):
    def register(forge):
        FORGERIES.append(pytest.param(forge, set(checks), id=forge.__name__))
    return register


passes = fails()


def loss_of(node, time):
    return Blow("lose_node", time, time, (f"node{node}",))


@passes
def nothing_is_changed(chain):
    pass


@fails("loss")
def the_last_seal_is_not_flushed(chain):
    chain.go_on_from(2)


@passes
def a_node_is_lost_before_the_last_seal_is_committed(chain):
    chain.go_on_from(2)
    chain.first.blows.append(loss_of(1, 11))


@fails("loss")
def the_next_job_passes_over_the_newest_on_disk(chain):
    chain.go_on_from(2, on_disk=3)


@fails("loss")
def the_folder_is_damaged(chain):
    chain.first.on_disk = {"w": None}


@fails("loss")
def a_commit_is_not_flushed_before_a_late_kill(chain):
    chain.kill(30)
    chain.go_on_from(1)


@passes
def an_early_kill_costs_a_commit(chain):
    chain.kill(11.5)
    chain.go_on_from(1)


@fails("loss")
def an_early_kill_costs_a_flushed_checkpoint(chain):
    chain.kill(11.5)
    chain.go_on_from(0)


@fails("loss")
def one_lost_node_costs_a_commit(chain):
    chain.restart(1, loss_of(0, 5))


@passes
def two_lost_nodes_cost_a_commit(chain):
    chain.restart(1, loss_of(0, 5), loss_of(1, 6))


@passes
def a_rejection_costs_a_commit(chain):
    chain.say(5, "a", "rejects", 2)
    chain.restart(1)


@fails("loss")
def a_rejection_costs_an_earlier_flushed_checkpoint(chain):
    chain.say(5, "a", "rejects", 2)
    chain.restart(0)


@fails("rerun", "result")
def a_finished_world_runs_again(chain):
    chain.first.finished = {"w": 12}


@fails("mixture")
def ranks_get_different_checkpoints(chain):
    chain.say(101.2, "z", "begins", 4, ranks=[1])


@fails("mixture")
def only_one_rank_hears_of_a_rejection(chain):
    chain.say(101, "z", "starts", 4, ranks=[1])


@fails("mixture")
def a_rank_gets_wrong_files(chain):
    chain.say(101.2, "z", "misreads", 3)


@fails("mixture")
def a_rejection_is_refused(chain):
    chain.say(5, "a", "cannot-reject", 2)


@fails("result")
def the_result_is_another_worlds(chain):
    chain.unsay("z", "result")
    chain.say(104.2, "z", "result", oracle.faultless_result("v", 2, 5))


@fails("result")
def status_0_comes_without_a_result(chain):
    chain.unsay("z", "result")


@fails("result")
def status_0_comes_without_the_last_step_on_disk(chain):
    chain.second.blows.append(loss_of(4, 105))
    chain.second.on_disk = {"w": 4}


@fails("requeue")
def a_ranks_75_is_not_requeued(chain):
    chain.first.is_requeued = False


@fails("requeue")
def a_wrappers_75_is_not_requeued(chain):
    chain.unsay("a", "exits")
    chain.say(11, "-", "exits", 75, ranks=[WRAPPER])
    chain.first.is_requeued = False


@passes
def nobody_asks_for_a_requeue(chain):
    chain.unsay("a", "exits")
    chain.first.is_requeued = False


@fails("status")
def a_job_ends_unasked(chain):
    chain.first.ending = ""


@fails("status")
def a_job_that_finishes_gets_74(chain):
    chain.second.status = 74


@passes
def a_node_is_lost_as_the_job_finishes(chain):
    chain.second.status = 74
    chain.second.blows.append(loss_of(4, 105))


@fails("stall")
def a_job_stays_after_its_end(chain):
    chain.first.over_at = 65


@fails("stall")
def a_world_stands_still(chain):
    chain.first.ending, chain.first.ending_at = "power_cut", 40
    chain.step(4.5, "a", 2)
    chain.kill(40)


@fails("overlap")
def an_old_rank_runs_beside_new_ones(chain):
    chain.restart(2, loss_of(0, 5))
    chain.say(9, "a", "sealed", 3, ranks=[1])


@fails("restart")
def the_loss_of_a_spare_restarts_the_world(chain):
    chain.restart(2, loss_of(4, 5))


@fails("restart")
def another_worlds_crash_restarts_the_world(chain):
    chain.restart(2, Blow("crash", 5, 5, world="v"))


@fails("restart")
def a_crash_that_the_world_has_got_over_restarts_it(chain):
    chain.restart(2, Blow("crash", 0.5, 0.5, world="w"))


@fails("restart")
def the_loss_of_a_finished_node_restarts_the_world(chain):
    chain.say(4.5, "a", "exits", 0, ranks=[0])
    chain.restart(2, loss_of(0, 7))


@pytest.mark.parametrize("forge, checks", FORGERIES)
def test_exactly_the_right_checks_fail(forge, checks):
    forge(chain := Forgery())
    assert chain.failed_checks() == checks


def test_every_check_has_a_forgery():
    forged = {check for case in FORGERIES for check in case.values[1]}
    assert forged == {check.__name__ for check in oracle.CHECKS}
