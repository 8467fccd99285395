# Ranks whose attaches waited at the coordinator were given up as never having come

- **Found by** a model tester of the core, with syncs that hung through the end of `startup_limit`.
- **Cause.** The first batch after a long round takes no attaches, unless they are all that the job lacks. It still gave up on the missing ranks.
- **Fix.** Once the limit is over, every batch takes the waiting attaches, and none gives up a rank while any still wait.
- **Test.** `Startup.GivesUpOnNoRankWhoseAttachHasWaitedThroughTheLimit`, seen to fail without the fix.
- **Cost.** None.
