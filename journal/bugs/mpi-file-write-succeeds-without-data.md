# `MPI_File_write_at_all` succeeded after a fault, without its data

- **Found by** a model fixer, from a tester's lead. After a kill, the ranks went on writing with no error, and never came to the rebuild.
- **Cause.** Open MPI's `vulcan` returns a success whatever became of its messages, and computes with what a failed step has left.
- **Fix.** The library selects `individual`, which sends nothing. 36 kills in such writes then passed.
- **Test.** `test_a_collective_on_a_file_succeeds_only_with_its_data`, seen to fail without the fix, by a crash.
- **Cost.** No gathering of small pieces, so interleaved file views are slower. Not measured.
- **A failed attempt.** Following the call, as for other collectives, gave the error, but ranks still died of SIGSEGV within it.
- **Windows** were tried too. `MPI_Win_fence` of `osc/rdma` polls a counter that a revocation does not touch. No fix was tried; the manual says to avoid them.
