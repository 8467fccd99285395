# A pause of a Slurm job ended the stand-ins' watch

- **Found by** a model tester.
- **Showed as** no requeue at a later loss of the first node.
- **Cause.** The state STOPPED passed for the job's end.
- **Fix.** It counts as running.
- **Cost.** None.
- **Test.** None.
