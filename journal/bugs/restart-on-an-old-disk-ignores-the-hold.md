# A daemon that had yet to fetch a hold evicted a stopped process

- **Found by** a model tester of the core, who restarted the daemon on an old disk behind a slow link. The log said that the live process had crashed.
- **Cause.** A process that does not come back to a restarted daemon counts as crashed after its timeout, unless evictions are held. The daemon went by its own directory, which was from before the hold.
- **Fix.** When the timeout is over it asks for 'latest', and reports the process only if no hold has come with the answer.
- **Test.** `SlowLinks.AHoldKeepsASleeperWhoseDaemonHasYetToFetchIt`, seen to fail without the fix.
- **Cost.** One read wave before such a report. A daemon that is far behind reports a dead process without a tether only once it has caught up.
