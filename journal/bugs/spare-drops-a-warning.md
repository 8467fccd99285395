# A warning between two worlds missed a spare's ranks

- **Found by** a model tester of the clients. It also missed those of a launcher that had slept through the world's end.
- **Cause.** A spare forgot every warning when it came in, since that might have been for an earlier world. The sleeper gave it to
  stopped ranks, which it then killed.
- **Fix.** A warning is kept with the number of the world that was running or to come. Stopped ranks get theirs when they go on.
- **Test.** `test_a_warning_reaches_the_next_world_on_a_spare_or_a_node_that_slept`; the tester's script was seen to fail.
- **Found in the fix** by a model tester. A warning to stopped ranks then waited for a handler, which a rank in `sigwait` lacks
  (`test_a_warning_to_stopped_ranks_reaches_one_that_has_no_handler`).
- **Cost.** None. A warning that comes before the node has heard of a world's end is still that world's.
