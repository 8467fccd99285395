# `pset log` blamed spares for every 32nd renewal

- **Found by** a model tester.
- **How it showed.** It said "spares filled vacant ranks" in a job with neither.
- **Cause.** A list that was logged whole never passed for unchanged.
- **Fix.** Its digest is compared with the one before.
- **Cost.** None.
- **Test.** `test_the_log_calls_every_restart_a_renewal`.
