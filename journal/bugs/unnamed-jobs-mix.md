# Two unnamed jobs mixed

- **Found by** the models that wrote the code, who listed it as a limit.
- **Showed.** A second job's daemon joined an earlier job with the same host list. Its process, if over 5 s
  ahead of its daemon, became a spare of the job that had the directory.
- **Cause.** Without a name, such a daemon is byte for byte a rebooted one, and such a process a late spare.
- **Fix.** A daemon needs a name, unless it finds its own unnamed log or has `--allow-unnamed`. That alone
  would have left `psetd --job A` open to the nameless processes of job B, so where the name was given by
  hand a process must carry it too. Commands and observers need none. `--job ''` opens an unnamed log under a scheduler.
- **Not taken.** Refusing only `pset init`: a new daemon could still enter an older release's unnamed job.
- **Test.** `test_job_names.py`. All five fail without the fix.
- **Cost.** Scripts that run outside a scheduler must export `PSET_JOB`, and their port changes with it. Two
  runs with one name and host list are still one job.
