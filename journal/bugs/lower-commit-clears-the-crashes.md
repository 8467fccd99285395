# A program that fell back to an older checkpoint was restarted without end

- **Found by** a model tester. Its worlds committed 6, 5, 6 and so on, and crashed.
- **Cause.** Any other number counted as progress.
- **Fix.** Only one that no world has begun from does.
- **Cost.** One number in memory for each world.
- **Test.** `OnlyANewCheckpointClearsTheCrashes`.
- **Found in the fix** by a model tester: asking for a number greater than all before ended a sound job after one rollback
  (`NewCheckpointsClearTheCrashesAfterARollback`).
