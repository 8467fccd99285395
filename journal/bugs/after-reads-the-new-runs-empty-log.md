# `--after` read the new run's empty log

- **Found by** a model tester.
- **Showed.** With a fixed `PSET_DIR`, the new daemon had moved the old log away before `pset init --after` read it. Finished worlds ran again in silence.
- **Cause.** A log without a job passed for a run in which nothing had finished. So did one that could not be read.
- **Fix.** An empty log is followed to the newest shelf. A last log that is damaged is refused with 2, and one without an end gives a warning.
- **Cost.** A damaged log now stops a chain until somebody looks.
- **Test.** `tests/cases/operator/after-reads-the-new-runs-empty-log`, and `test_a_damaged_log_of_the_last_run_is_refused`.
