# A short cut ended a handover, and the checkpoint was lost

- **Found by.** A model tester.
- **Showed.** Two partners got SIGTERM, and their links went down for 4 s while spares fetched. They left at once, with the last copies.
- **Cause.** A leaving launcher took a daemon that was out of touch, or gone, for the end of the job.
- **Fix.** It goes by its daemon's last answer, and stays until its copies are safe, the grace is over, or all other launchers are leaving or refuse
  connections.
- **Cost.** A launcher that is cut off for good stays for its whole `--grace`.
- **Test.** `test_a_handover_outlasts_trouble_with_the_daemons`.
