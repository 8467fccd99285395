# One launcher's old SIGTERM ended the job at a later power cut

- **Found by** a model tester.
- **Showed as** status 75, "when all launchers were signalled", for a job that otherwise outlives such a cut.
- **Cause.** The wish for a requeue was the job's, and nothing withdrew it.
- **Fix.** It is now the attempt's, and goes when the world next starts.
- **Cost.** A world that is still waiting for spares at the cut does end the job with 75.
- **Test.** `tests/cases/worlds/old-sigterm-ends-the-job-at-a-power-cut`, and `Requeue.IsForgottenOnceTheWorldHasStartedAgain`.
