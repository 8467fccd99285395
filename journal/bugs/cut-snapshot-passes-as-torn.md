# A log that was cut inside its snapshot passed for an empty one

- **Found by** a model tester of the operator's tools, who copied a compacted log to a disk that filled up.
- **Showed as** `pset log` printing nothing with status 0, and `pset get a@1` saying that there is no such set.
- **Cause.** A record that runs past the file's end counted as a torn write. A compacted log's first two can't be torn, since they are synced before the rename.
- **Fix.** A snapshot with no record after it is damage, and so is a file without a whole record beside an archive. A name that a damaged log lacks gives status 1, not 2.
- **Tests.** `Compacting.ACopyThatEndsInItsFirstTwoRecordsIsDamaged` and `test_a_damaged_copy_gets_no_verdict`, both seen to fail without the fix.
- **Left.** A copy that is cut further on, or inside its snapshot with no archive beside it, still looks like a torn write.
- **Cost.** One `stat` for a log without records. Not timed.
