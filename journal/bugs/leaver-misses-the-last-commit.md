# A leaving launcher without a daemon missed the last commit

- **Found by** a model tester, as one run in 42 that began from nothing. Its messages were not kept, so the causes come from reading. The tests force each, and show the loss on the old code.
- **How it showed.** Two partner nodes lost their daemons and got SIGTERM. Both launchers left at once, with the only copies of some ranks' files.
- **Cause.** A commit dropped the older parts on the thread that heard of it, but the store learned its number only at the launcher's next turn. A leaver that had stayed for that commit looked in between, found no part of the older checkpoint, and went.
  A leaver that had not heard of the first commit had no checkpoint to wait with, and had noted no roster.
- **Fix.** The store learns of a commit before anything is dropped, and a look that a commit overtakes is repeated. Out of touch, a leaver takes its oldest parts for committed if they are newer than the last commit that it knows.
  The roster is also noted as a world starts, and every 5 s.
- **Cost.** One status call to the local daemon every 5 s under `--keep`. Out of touch, a leaver may stay for its `--grace` with a first checkpoint that was never committed, until a later one is.
- **Tests.** `test_leavers_without_daemons_hand_over_what_was_committed_as_they_left`, `test_leavers_without_daemons_hand_over_a_first_commit_that_they_missed`.
