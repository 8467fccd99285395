# `--progress-limit` killed a service

- **Found by** a review, and shown by a model tester.
- **Showed.** A service without checkpoints was restarted as hung until it failed the job.
- **Cause.** A service took the launcher's limit, which is meant for the worlds that compute.
- **Fix.** A service has only the limit of its own table.
- **Cost.** A service that should be watched needs `progress_limit`.
- **Test.** `tests/cases/known/progress-limit-kills-a-service`.
