# Another user could hang a job through its PMIx port

- **Found by** a model tester of storage and security: one silent connection was enough.
- **Cause.** libpmix reads from a caller on its only thread before it knows who that is.
- **Fix.** pset-pmix has its own `accept`, which looks the caller's socket up in /proc/net/tcp, and closes other users'
  connections.
- **Test.** `test_another_user_cannot_block_the_pmix_server`. It fails on the programs of 0.3.0.
- **Cost.** One reading of that table for each rank's start. Not measured.
