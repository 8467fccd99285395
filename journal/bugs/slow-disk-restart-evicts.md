# A restart on a slow disk evicted the node

- **Found by** a model tester of liveness.
- **Showed.** With syncs of 3 s, a restarted daemon answered after 6 s, and its processes were gone
  after 5.
- **Cause.** The log and the directory were synced before the event loop began.
- **Fix.** The disk's thread does that. The start waits a second for it, and then goes on as after a
  failed write, with no vote. Always starting so would have cost every start half a second. The file
  `job` is no longer synced, since it is only a copy.
- **Test.** `test_disk.py::test_a_daemon_starts_without_a_vote_while_its_log_cannot_be_synced`, seen
  to fail without the fix.
- **Cost.** None.
