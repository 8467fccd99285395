# A killed rank's lines came out after its successor's

- **Found by** a model tester. The fix of [glued lines](restart-glues-lines.md) had brought it.
- **How it showed.** With a slow reader, 573 old lines followed the new world's result.
- **Cause.** The successor gets a new terminal, and both were read in turn.
- **Fix.** A slot's channel waits while an earlier one has bytes, for as many reads as can empty that. While ranks' output is being written, any line counts as open.
- **Test.** `test_a_killed_ranks_lines_wait_for_a_slow_reader_before_its_successors`.
