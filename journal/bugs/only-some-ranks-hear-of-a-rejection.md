# Only some ranks heard of a rejection

- **Found by** a model tester.
- **Showed.** After a restart from memory, `$PSET_REJECTED` was set on some nodes only, after 28 of
  36 rejections.
- **Cause.** The variable came from the flush thread's last look at the log, which was up to 200 ms
  old.
- **Fix.** It comes from the status that the new attempt reads, which is no older than its meeting.
- **Test.** `tests/cases/keep/only-some-ranks-hear-of-a-rejection`.
- **Cost.** None.
