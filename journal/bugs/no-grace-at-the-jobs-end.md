# At the job's end a node's ranks could be killed with no SIGTERM

- **Found by** a model tester of the launcher, in about one job of ten with 400 slots a node.
- **Cause.** A check says `CHANGED` at the end too. The launcher looked for the end before it checked, and the end could come
  between.
- **Fix.** It looks again after the check.
- **Test.** None in the repository: the race takes hundreds of slots and many jobs. The tester's script was played.
