# A daemon that had to make its directory on a slow disk lost its processes

- **Found by** a model tester of the core: a restart at once after `rm -rf`, with syncs of 1 s.
- **Cause.** The new name was synced before the port was open, and witnesses took the closed port for a dead node.
- **Fix.** The disk's thread syncs it, as it claims the directory for the log. The daemon has no vote until then.
- **Test.** `NewDirectory.IsSyncedAtItsFirstRenewalAndNotBefore`, seen to fail without the fix. The tester's script passes, also with syncs that hang.
- **Not changed.** Shelving another job's log still syncs before the daemon listens, with the port held.
