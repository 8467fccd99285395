# Ranks that drifted apart committed no more checkpoints in memory

- **Found by** seed 340 of `test_keep`. Its wait for healing had been widened from 2 s to 600 s.
- **Cause.** A rank skips checkpoints once it has waited 10 s for its last. While the slowest rank went through the doomed numbers one round each,
  ranks in the middle waited for it, skipped, and so passed the number that the fastest held.
- **Fix.** A failed round is followed by a roll call, which waits for no seal, and finds the highest number that any rank has passed over. All skip up to that at once.
- **Not taken.** That number in the failed round's own reports: they are as old as the slowest rank's step, so it can be stale every time.
  Never skipping: a rank that waits in its seal can deadlock with one that needs its message first.
- **Test.** The simulation now requires a commit within 2 s of when the slowest rank has reached the fastest one's step, and that this takes only its steps' time. Seeds 0 to 5,999 pass.
- **Memory.** A node holds 4 parts for each slot in the simulation. Files in `next` can be a fifth, and that stays: avoiding it needs a seal that waits for
  the commit, or giving up a copy of the committed checkpoint early.
