# A follower was evicted for lacking an entry that had reached nobody

- **Found by** the simulator's seed 11049831, with a process timeout of 1 s.
- **Cause.** Behind a narrow path the coordinator could send no entry, but kept its quorum for a while. It counted a follower as stuck, and acted on that once its path was mended.
- **Fix.** A daemon ails only for an entry that is committed.
- **Test.** `Paths.AFollowerIsNotEvicted…`, seen to fail without the fix. **Cost:** none, since nobody can be evicted before that commit.
