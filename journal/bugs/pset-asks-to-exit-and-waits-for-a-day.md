# Ranks that caught pset's own SIGTERM held a Slurm job for a day

- **Found by** a model tester.
- **Showed as** a service that outlived its ensemble, and a spare that never took over from a launcher that was leaving. `pset end --world` had the same wait.
- **Cause.** The script's `--grace 24h` was meant for Slurm's signals, and held for pset's too.
- **Fix.** The script gives `--grace 30s,24h`, whose second time is only for a launcher that was itself signalled. See [two graces](../two-graces.md).
- **Cost.** Under Slurm, ranks get 30 s after `pset end`, unless the user gives another `--grace`. A world on one node whose launcher alone is signalled still gets the long time.
- **Test.** `tests/cases/known/service-that-catches-sigterm-holds-the-job-for-a-day`, `tests/cases/known/one-launchers-sigterm-waits-for-the-whole-grace`, and `GraceTest.*`.
