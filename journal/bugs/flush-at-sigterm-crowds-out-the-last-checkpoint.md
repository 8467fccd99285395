# The flush at SIGTERM crowded out the handler's checkpoint

- **Found by** a model tester of the fixes in `../debt.md`, before any release had them.
- **Showed.** With a slow folder and a handler that needed more than 3 s, its checkpoint waited for
  the flush of the one before, and SIGKILL came first. 0.7.0 got it onto the disk.
- **Cause.** The new flush at the signal made way only while it was young.
- **Fix.** Once the ranks are gone, the later commit replaces it unless it is nearly done.
- **Test.** `tests/cases/public/flush-at-sigterm-crowds-out-the-last-checkpoint`.
- **Cost.** None.
