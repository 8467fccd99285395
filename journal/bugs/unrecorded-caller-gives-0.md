# A program that had joined the world could fail unnoticed

- **Found by** a model tester.
- **Showed as** 0, though a rank failed after `MPI_Finalize`: under Open MPI without the preloaded library, or while an earlier program still ran.
- **Cause.** PMIx does not name its caller, and one that overlapped another passed for its helper.
- **Fix.** The launcher looks for the first kind among the rank's processes, and gives 74 if it finds none. The second counts once it has joined the world.
- **Cost.** None for other jobs.
- **Test.** `test_whatever_joins_the_world_is_a_program`.
