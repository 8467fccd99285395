# After a retirement no daemon left on SIGTERM

- **Found by** a model tester.
- **How it showed.** Each said that it stayed while ranks needed it, with no rank anywhere.
- **Cause.** The retired node's report was still awaited, and a node without a seat is never late.
- **Fix.** Only seats of the roster count.
- **Cost.** None.
- **Test.** `test_a_retired_nodes_task_keeps_no_daemon_after_sigterm`, seen to fail.
