# A task's orphaned program failed, and the job had 0

- **Showed** once in CI, on a kernel without pidfds.
- **Cause.** The supervisor took a zombie for gone, and expected to reap it in its next turn. But a process can't be reaped while another of its threads is still dying, so the task was over first.
  That is by reading; a tracer that holds the zombie gives the same 0.
- **Fix.** A child of the supervisor counts as left over until it is reaped.
- **Test.** `test_an_orphans_failure_counts_though_it_is_slow_to_be_reaped`.
