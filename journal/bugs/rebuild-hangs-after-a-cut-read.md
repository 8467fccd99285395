# A rebuild hung after a death amid long reads of a window

- **Found by** `test_a_window_can_be_freed_after_a_death_has_cut_a_long_read`, once, in CI.
- **How it showed.** The spare started, and no rank ever finished. Nor did one make way after 15 s.
- **Cause.** Open MPI takes two locks in both orders. A poll sends the next parts of long transfers under the lock of their queue, and takes the connection's. A close holds the connection's, and calls
  back for each unsent part, which ignores the error and queues the next. The program's thread and the watcher both poll, so each waited for the other, and nobody was left to count the 15 s.
- **Evidence.** gdb showed those two stacks once the close was slowed. The run in CI left no stacks, so only its symptoms tie it to this cause.
- **Fix.** A part that could not be sent is freed, and queues no other. Its transfer ends as cut, as before.
- **Cost.** One more call and comparison for each fragment over TCP.
- **Test.** `test_a_poll_beside_the_close_of_a_connection_with_long_reads_hangs_no_rank`, which forces the race; its play hung on the old code.
