# A paused `pset wait` woke after all daemons had gone

- **Found by** a review, and then shown by a test.
- **Showed as** status 1 and "no daemon answers", on a node without a daemon, if the command was paused from before the end until 15 s after it.
- **Cause.** Daemons only answered questions, and nobody was left to ask.
- **Still open.** A job that ends with 0 and one that ends with 7 leave the same bytes on that node, so the command says that it can't tell.
- **An attempt was undone.** Up to four daemons kept their links to the command open, and sent it the end unasked, which its kernel kept. That worked unless its own daemon died during the pause.
  It went with [the messages that bore it](paused-wait-takes-a-new-end-for-an-old-one.md).
- **Test.** `test_wait_without_a_daemon_learns_an_end_that_came_during_a_long_pause` is expected to fail.
