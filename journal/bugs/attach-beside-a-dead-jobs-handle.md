# An attach beside a dead job's handle failed once

- **Found by** a model tester.
- **Cause.** It shares the old handle's link, which the next job's daemon refuses. Until then nothing tells that daemon from a restarted one.
- **Fix.** If the old daemon has shown no life since the attach began, the attach moves to a new link, behind the same handle and `pset_descriptor`.
- **Not taken.** A link of its own whenever the daemon is away would give one job two descriptors, and hang a program that polls one.
- **Tests.** `test_a_handle_to_a_dead_job_does_not_keep_an_attach_from_the_next` and `test_attaches_beside_a_dead_jobs_handle_keep_the_descriptor_that_is_polled` fail on 0.4.0.
