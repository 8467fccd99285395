# After a missed end, the launcher and `pset wait` waited for ever if the next job had the ports

- **Found by** the fixer, by reading.
- **Cause.** They gave up only if half of the ports refused calls, and the next job's daemons take them.
- **Fix.** A port that listens is sent this daemon's Hello, and counts as refusing if it turns that down.
  The test then showed that a launcher never gave up if it began beside a restarted daemon that had yet to catch up. It now asks there too.
- **Test.** `test_a_launcher_and_wait_give_up_when_the_next_job_has_the_other_ports`.
- **Cost.** While a node is out of touch, each launcher and `pset wait` begins up to 16 handshakes every few looks.
- **Wrong guess.** A daemon that came back empty was taken for the cause, but its launcher already gave up, since it is never let in
  (`test_a_launcher_gives_up_beside_an_emptied_daemon_that_missed_the_end`).
- **No fix is possible** where the other nodes have fallen silent: that is what a cut looks like, and a launcher must wait one out.
