# One slow rank at a preemption cost every commit since the last flush

- **Found by** a model tester.
- **Showed.** Slurm preempted a job, and one rank was still busy at SIGKILL. pset had 25 s for a
  flush of 0.3 s, and began none.
- **Cause.** A launcher asked for its flush only after its ranks, the other nodes' ranks and its
  handover were done.
- **Fix.** The first SIGTERM, SIGINT or SIGHUP puts the launcher's copies in danger. From then on
  each commit of which it has files is flushed at once.
- **Test.** `tests/cases/public/slow-rank-at-preemption-costs-every-commit`. The flush's simulation
  ends jobs with a rank that never goes.
- **Cost.** A signal to one launcher now costs a flush, even if a spare takes over. `../debt.md`
  says what happens to a seal that follows the signal.
