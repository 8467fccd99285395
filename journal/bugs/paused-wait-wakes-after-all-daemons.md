# A paused `pset wait` woke after all daemons had gone

- **Found by** a review, and then shown by a test.
- **Showed as** status 1 and "no daemon answers", on a node without a daemon, if the command was paused from before the end until 15 s after it.
- **Cause.** Daemons only answered questions, and nobody was left to ask.
- **Fix.** Up to four daemons keep their links to such a command open, and send it the end unasked. Its kernel keeps that, and it reads before it writes.
- **Cost.** One short message a second on each such link. The pause must not fill the socket's buffer with those; how long that takes was not measured.
- **Still open** if its own daemon dies during the pause. No other daemon knows of the command then, so a job that ends with 0 and one that ends with 7 leave the same bytes on its node.
  To prevent that, every `pset wait` of a healthy job would have to hold links to other nodes. That was not tried.
- **Tests.** `test_wait_without_a_daemon_is_told_of_the_end_during_a_long_pause`; `test_wait_learns_the_end_though_its_daemon_dies_during_a_long_pause` is expected to fail.
