# Moving the end's note off the event loop lost it behind a slow sync

- **Found by** a model tester who tried to break the fixes.
- **Showed.** With syncs of 4 s the daemon exited with no `ended`, and a late `pset_attach` waited
  for ever.
- **Cause.** The note was queued behind the write under way, and the daemon exits a second after it
  stops.
- **Fix.** If the disk's thread is busy, the compactor's writes it.
- **Test.** `test_disk.py::test_a_daemon_whose_sync_hangs_leaves_a_note_of_the_end`, seen to fail
  without the fix.
- **Cost.** None.
