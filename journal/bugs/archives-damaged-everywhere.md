# A damaged block in every archive stopped the job

- **Found by** a model tester of storage, in the fix that checks the archive at a start.
- **Showed.** Each of three archives had one bad block, and the blocks differed. All three logs were set aside,
  and status said "no job yet".
- **Cause.** The only answer to damage was to give up the log and refill it whole.
- **Fix.** A bad block is a hole. The daemon keeps its log, has no vote, borrows those entries as its processes would,
  and appends them as a patch that a new base names. The same goes for the last block, and for a bad sector.
- **Not taken.** A peer's entries need not fit the old block, since archives keep different meetings. A new archive
  would need two renames at once. Voting with a hole is safe for agreement, but would count a lost copy as held.
- **A tester then found** that a bad sector under the last 64 bytes was never counted, so the vote never came back. That gives up the log, since a patch would
  share the sector. And a second bad block was left to the scrub; a mend now checks them all.
- **Test.** The last two of `test_snapshots.py`, seen to fail without the fix, and the patches in `compaction_test.cpp`.
- **Cost.** The base has one more field. A job with no sound copy of some block still stops.
- **Open.** `test_a_job_goes_on_though_no_node_has_a_sound_copy_of_an_old_block` shows that. A vote with a hole is not enough: an emptied disk or a joiner could never fetch the archive, and a sleeper's
  reads would wait for ever. The job would have to agree to give that history up, and every reader would need an answer for it. That was not built.
