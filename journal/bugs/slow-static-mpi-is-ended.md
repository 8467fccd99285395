# A sound static MPI was ended for a slow start

- **Found by** a model's review, and then staged in a test.
- **Showed as** status 1 after `--init-limit`.
- **Cause.** Every static MPI that had not called the launcher was taken for one that never would.
- **Fix.** The limit holds only if the file does not name the launcher's variable, or the process lacks it.
- **Cost.** An MPI that has both and still ignores them runs as worlds of size 1 until it exits. The job then gets 1.
- **Test.** `test_a_static_program_may_take_long_to_reach_mpi_init`; `test_a_static_mpi_that_cannot_call_the_launcher_has_the_init_limit` guards the other side.
