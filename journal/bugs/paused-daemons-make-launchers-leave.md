# Launchers leave if all daemons are paused for `--stall` (open)

- **Found by** a review.
- **Cause.** A launcher outwaits an outage only while its daemon says that it is out of touch. A paused daemon's last word is that it is in touch.
- **Not fixed, and no fix was built.** To the launcher, its own frozen daemon looks the same, and then the job has gone on without it. One that stayed for that would never learn of the job's end. It would have to ask other nodes' daemons.
- **Test.** `test_launchers_outwait_a_pause_of_all_daemons`, expected to fail.
