# A session of the wrong size wrote its results

- **Found by** a model tester.
- **Showed as** an overwritten result behind `env -i`, and status 1 only afterwards.
- **Cause.** Only `MPI_Init` checked the world's size.
- **Fix.** `MPI_Session_init` checks that of `mpi://WORLD`.
- **Cost.** One local group for each session.
- **Test.** `test_a_session_of_the_wrong_size_writes_nothing`.
