# The example of a cycle averaged without the members that had stopped for a requeue

- **Found by** a model tester.
- **Showed as** a job with status 0, and another last analysis than a run without a time limit.
- **Cause.** `cycle.sh` took a member's 75 for its failure, and began the next cycle from half of the forecasts.
- **Fix.** The script exits with 75 when a member has, and at SIGTERM. It keeps each analysis that exists, so a member that succeeds only in a later run can't change one under later cycles. The manual's loop is mended too.
- **Cost.** None.
- **Test.** `tests/cases/user/example-cycle-averages-without-requeued-members`.
