# A cache miss on Linux 5.9 or 5.10 passed for a file that was cut short

- **Found by** a model tester of storage. That kernel was not run: a preloaded library gave its
  documented result.
- **Showed.** One look-up of an old version made every daemon give up its log in turn.
- **Cause.** `preadv2` with `RWF_NOWAIT` may return 0 for a miss there.
- **Fix.** A read that may not wait only ever reports a miss. The disk's thread then reads the
  range, waiting, and only its verdict counts.
- **Test.** `BadDisk.AMissThatReadsAsTheFilesEndIsNoDamage`, seen to fail without the fix.
- **Cost.** None.
