# A directory behind the user's own link was not made again

- **Found by** a model tester of storage.
- **Showed.** With the link's target removed on every node, no log came back and the job had no
  quorum.
- **Cause.** `mkdir` gives EEXIST for a dangling link.
- **Fix.** The lock remembers where the path led, and makes that again.
- **Test.** `DataDirectory.IsMadeAgainWhereItsLinkLed`, seen to fail without the fix.
- **Cost.** None.
