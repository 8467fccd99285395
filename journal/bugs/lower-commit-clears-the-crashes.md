# A program that fell back to an older checkpoint was restarted without end

- **Found by** a model tester. Its worlds committed 6, 5, 6 and so on, and crashed.
- **Cause.** Any other number counted as progress.
- **Fix.** Only one that is greater than all before it does.
- **Cost.** After such a fall, crashes count until the program has passed its best number.
- **Test.** `OnlyAGreaterCheckpointClearsTheCrashes`.
