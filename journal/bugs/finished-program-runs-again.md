# A finished program was run a second time

- **Found by** a model tester of the launcher: in 51 of 80 jobs of `pset run --mpi --set ocean`, with no fault, and after a
  publish on another set.
- **Cause.** "The same members" was a digest of every set of the layout. Another set can change, or be formed, with no new
  version of the world's, and the meeting that said "finished" was then ignored.
- **Fix.** Only the world's own members count.
- **Test.** `test_a_change_of_another_set_does_not_run_the_program_again`. It fails on the programs of 0.3.0.
