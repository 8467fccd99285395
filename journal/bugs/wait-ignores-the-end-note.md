# `pset wait --patience 0` failed after an end on a slow disk

- **Found by** a model tester of the operator's tools, with syncs of 8 s at the job's end.
- **Cause.** The daemon left the note of the end, and no end in its log. Only the wait for a next job's daemon read that note.
- **Fix.** `pset wait`, and all that ask `find_end`, read the note when no daemon answers and the log has no end.
- **Test.** `test_wait_reads_the_note_of_an_end_that_the_log_lacks`, seen to fail without the fix.
- **Cost.** None.
- **Wrong at first.** It took the note even beside another job's log, which `test_a_log_without_its_note_gives_another_job_no_status` showed in CI.
