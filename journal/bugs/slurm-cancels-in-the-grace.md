# A job that had ended without its first node lost its grace

- **Found by** a model fixer, in the script, while tracing [a slow end](slurm-first-node-lost-near-the-end.md).
- **Cause.** The daemons stay 15 s for the lost node, and the grace began only after that. If Slurm marked the node down meanwhile, the watch cancelled the job at once, and killed a program that was writing its results.
- **Fix.** The watch counts the grace from the log's last write, and runs all the time.
- **Test.** `tests/slurm`: `test_but_only_after_its_grace`, seen to fail without the fix.
- **Cost.** `PSET_GRACE` must be a plain number, as the manual has it.
