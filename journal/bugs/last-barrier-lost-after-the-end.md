# After the job's end, a short cut left a node's ranks in `MPI_Finalize`

- **Found by** a model tester of the launcher's fixes, with 0.4 s of loss just as the barrier completed, in the ranks' grace.
- **Cause.** A daemon left as soon as its own launcher had, though other nodes had yet to get the fence's result from it.
- **Fix.** It stays for 1.5 s more.
- **Test.** `test_the_last_barrier_after_the_end_outlasts_a_short_cut`, seen to fail without the fix, and the tester's script.
- **Left.** A longer cut at that moment still leaves them there until their grace is over.
