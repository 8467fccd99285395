# The report counted flushed work as lost

- **Found by** a model tester.
- **Showed.** A world went back by under a second, and `pset report` said that 58% of the run was
  redone.
- **Cause.** `WorkLedger` knew a checkpoint on disk only from `pset checkpoint`.
- **Fix.** It keeps the work of each commit, and charges those after the checkpoint that the resume
  names.
- **Test.** `tests/cases/operator/report-counts-flushed-work-as-lost`.
- **Cost.** None.
