# An old world's rank passed for a filter, and wrote on beside the next world

- **Found by** a model tester of the launcher's fixes, with `timeout 1h ./model <<EOF` and a drain: 162 late writes. It came with [the grace for filters](filter-killed-at-a-clean-exit.md).
- **Cause.** `timeout` has a process group of its own, so it outlived the rank, and bash makes a here-document a pipe.
- **Fix.** Nothing of a rank that the launcher has killed is spared, nor, in a world that is killed, anything with an MPI library.
- **Test.** `test_a_killed_ranks_program_is_no_filter_though_it_reads_a_pipe`, and the tester's script.
- **Left.** The filters of a rank that has exited by itself keep their time, even if the node is replaced meanwhile.
