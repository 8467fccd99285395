# A time limit skipped the last flush

- **Found by** a model tester.
- **Showed as** a job with status 75 whose last committed checkpoint was not on disk, in 30 of 30 jobs that followed the manual.
- **Cause.** Each launcher whose rank had exited with 75 ended the job, and the coordinator took the second of those ends for an operator's order to stop flushing. A repeat after an unknown outcome, a second stand-in of the Slurm script, `pset down` and a signalled `pset run` could do the same.
- **Fix.** Only `pset end`, run outside the ranks on a job that is already ending, sets the flag that cuts the wait short. Another failure can still replace a provisional 0, but it waits for the flush too. Launchers no longer end the job for a 75: see [the signs of an end](../signs-of-an-end.md).
- **Cost.** A field in the log's `End`. A signalled `pset run` waits for the last flush, unless it gets SIGINT.
- **Test.** `tests/cases/keep/time-limit-skips-the-last-flush`, and `RepeatedEnd.*`.
