# A daemon that put its log back left another job's files in disorder

- **Found by** a model tester of storage, as a lead.
- **Showed.** A folder was removed under a paused daemon, and another job ran there. When the daemon woke, that job's log became
  `log.damaged.1`, and its note `ended` stayed, so `pset wait` could give its status for the first job.
- **Fix.** A daemon whose folder is a new one shelves another job's log as a start does, and drops any note of an end.
- **Test.** `test_a_daemon_that_puts_its_log_back_shelves_that_of_a_job_in_between`, seen to fail.
