# A second program's SIGTERM from outside gave 0

- **Found by** a model's review.
- **Showed as** status 0 when it came before `MPI_Init`.
- **Cause.** Only SIGKILL needed a sender among the ranks to be excused.
- **Fix.** So do SIGTERM, SIGINT and SIGHUP, unless the launcher sent them.
- **Cost.** A monitor with MPI calls that is ended without the C library's `kill` restarts the world.
- **Test.** `test_a_second_program_that_is_killed_from_outside_has_crashed[SIGTERM]`.
