# A leaving launcher counted on a damaged copy

- **Found by** a model tester.
- **How it showed.** Restored ranks had written into `last`. One launcher got SIGTERM, and the next world began without the checkpoint.
- **Cause.** Its partner vouched for every part that had once had a checksum.
- **Fix.** A leaver has the parts that it asks about read again.
- **Cost.** One more reading of those parts at a leave.
- **Test.** `test_a_leaver_does_not_count_on_a_copy_that_a_rank_has_written_into`, seen to fail.
