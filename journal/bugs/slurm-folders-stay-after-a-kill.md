# Open: two ways in which a Slurm job leaves a folder

- **Found by** the check after each test in `tests/slurm`, in a model tester's cases.
- **An empty one in `/tmp`.** The script makes the daemons' folder on the first node, and only a daemon's task or epilog removes it. A job that is cancelled in between has neither. No fix was tried.
- **Test.** `test_a_job_that_is_cancelled_as_it_starts_leaves_nothing`, expected to fail.
- **A launcher's in `/dev/shm`,** on another node, once after a shutdown of the first. Ten more runs of that case left none. The cause is not known.
