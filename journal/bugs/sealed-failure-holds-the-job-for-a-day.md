# A rank that sealed and failed held the job for a day

- **Found by** a model tester.
- **Showed as** an idle allocation, whose other ranks waited in MPI for a rank that had exited with 3.
- **Cause.** The exit was held back for the commit for one `--grace`, which the Slurm script set to 24 hours.
- **Fix.** The launcher logs that the seal is awaited. A node whose ranks have neither sealed nor written files for one grace gives it up. See [two graces](../two-graces.md).
- **Cost.** Under Slurm such a job ends after 30 s. Two more entries in the log.
- **Test.** `tests/cases/known/sealed-failure-holds-the-job-for-a-day`, and the two `test_a_failed_ranks_seal_*`.
