# A sleeper that saw a lost commit was not told, once that place was compacted

- **Found by** the model that wrote compaction; the manual admitted it.
- **Cause.** A process's mark was a digest of its last entry's term and time, and a dropped entry left nothing to compare.
- **Fix.** The mark has both as they are. A log knows every entry's term, and terms are no longer used again after lost commits. The time is still compared while the entry is at hand,
  so a wrong wall clock leaves things no worse than before.
- **Test.** In `tests/system/test_snapshots_and_processes.py`. No cost.
