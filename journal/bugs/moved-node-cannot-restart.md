# A host that had moved could not restart

- **Found by** a model tester of failures that other systems have had.
- **Showed.** A first host came back with a new address and joined. At its next start it tried to
  listen on the old one.
- **Cause.** A restart takes addresses from the log's first roster.
- **Fix.** If the log's header has another address, the daemon's own name is resolved again. Taking
  the header's address outright would let a folder that was copied from another node pass for this
  one's.
- **Test.** `test_folders.py::test_a_host_that_has_moved_restarts_at_its_new_address`, seen to fail
  without the fix.
- **Cost.** Such a node asks the name service for its own name at each start.
