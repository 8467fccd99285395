# A spare node that could not run the program ended the job

- **Found by** a model tester of this round's fixes, with a second loss half a second after the first. The wait before a new
  world had opened the window.
- **Cause.** A node counted as new only in its first world, even if no rank of that ever started.
- **Fix.** It is new until it has started a rank.
- **Test.** `ANodeIsNewUntilItHasStartedARank`. It uses a new field, so it was not seen to fail; the tester's script was.
