# An attach beside a dead job's handle can fail once (open)

- **Found by** a model tester.
- **Cause.** It shares the old handle's link, which the next job's daemon refuses. Until then nothing tells that daemon from a restarted one.
- **Not tried.** A link of its own whenever the daemon is away would break the promise that attachments to one daemon share `pset_descriptor`, and so hang a program that attaches during a restart.
  `pset_attach` could repeat itself on a new link, but `pset_attach_start` has already given out its handle.
- **Test.** `test_a_handle_to_a_dead_job_does_not_keep_an_attach_from_the_next` is expected to fail.
