# The examples' loops exited with 1 at an outcome that was unknown

- **Found by** a model tester of the clients, by reading `one_loop.c`.
- **Cause.** It took any doubt from `pset_end` for a failure. It, `one_loop.f90` and both examples of the MPI library did so with `PSET_UNKNOWN` from a rebuild.
- **Fix.** They rebuild again, which says whether the job has ended.
- **Test.** `test_the_one_loop_repeats_a_call_whose_outcome_is_unknown`, seen to fail without the fix. A preloaded library gives those answers, since a real fault would have to fall between the last meeting and the end.
