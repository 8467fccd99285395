# After the job's end, a short cut left a node's ranks in `MPI_Finalize`

- **Found by** a model tester of the launcher's fixes, with 0.4 s of loss just as the barrier completed, in the ranks' grace.
- **Cause.** A daemon left as soon as its own launcher had, though other nodes had yet to get the fence's result from it.
- **Fix.** It stays until its children in the fence's tree have confirmed the result. A fixed 1.5 s, the first fix, failed at a longer cut.
- **Test.** `test_the_last_barrier_after_the_end_outlasts_a_cut`, seen to fail without the fix, and the tester's script.
- **Left.** A node that is silent for 15 s is taken for dead.
