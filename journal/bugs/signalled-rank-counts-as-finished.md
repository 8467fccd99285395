# A rank that answered SIGTERM with 0 counted as finished

- **Showed as** status 0, if another rank called `pset_end` while the signalled launcher kept its place.
- **Cause.** The launcher went by the rank's status, to keep the 0 of a program that finishes in its grace. Nothing tells those two apart.
- **Fix.** A rank that has had the signal has not finished. That also holds for ranks to which another node's launcher has passed its signal.
  The prototype missed those: if the leaver's own ranks had finished, nobody reported a loss.
- **Cost.** A program that does finish in its grace gets 143, as under Open MPI it gets 1.
- **Tests.** `test_a_rank_that_answers_sigterm_with_0_just_before_pset_end_has_not_finished`, `test_pset_end_gives_no_0_for_ranks_that_a_finished_launchers_signal_has_stopped`.
