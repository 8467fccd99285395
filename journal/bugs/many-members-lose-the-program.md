# Six members without the program ended the job beside six spares

- **Found by** a model tester. One rack without a mount is enough.
- **Cause.** Each swap counted as a crash, though no spare had failed.
- **Fix.** After the first, only a newcomer's failed start counts. In the first world the job [still ends](second-run-skips-a-mistyped-step.md).
- **Cost.** A program that is gone everywhere can be tried once more for each member, while there are spares.
- **Test.** `test_more_members_than_max_crashes_can_lose_the_program`.
