# One launcher's SIGTERM cost the MPI library's last commit

- **Found by** a review, and reproduced by a model tester.
- **Showed as** no last checkpoint when one node was preempted, if a rank on another node decides when all seal. A rank that answered SIGTERM with `pset_leave` also cost the others their commit.
- **Cause.** Launchers passed no signal on to ranks of the MPI library, since it would have killed them and their memory.
- **Fix.** Ranks with a handler get the signal, and the leaver waits for them. `pset_leave` waits as `exit` does. See [the design](../winding-down-in-place.md).
- **Cost.** The leaver stays up to `--grace` longer, and the nodes of ranks with a handler start anew from the checkpoint.
- **Test.** `tests/cases/known/one-launchers-sigterm-costs-the-last-commit`, and `test_one_launchers_sigterm_reaches_handlers_and_spares_the_other_ranks`.
