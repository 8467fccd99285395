# A rank in a container wrote its restart files into another user's folder

- **Found by** a model tester.
- **How it showed.** The rank had resolved `$PSET_KEEP`, as the manual tells a container to. After `/dev/shm` was emptied, another user made folders of the same names,
  and read what the rank wrote next.
- **Cause.** All of that path followed from the name that every user sees in `/dev/shm`.
- **Fix.** The folder for checkpoints has a secret name, as the worlds' folders have.
- **Cost.** None. A job that shows the path on a command line gives the secret away, which the manual says.
- **Test.** `tests/cases/known/rank-in-a-container-writes-to-another-users-folder`. It first told the other user the whole path, and no fix within `/dev/shm` can pass
  that, since any user may make any free name there. It now gives that user the visible name, and the rest of the path from another job.
