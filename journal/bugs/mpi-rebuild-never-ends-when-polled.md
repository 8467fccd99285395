# Polling `pset_mpi_rebuild` never gave a communicator

- **Found by** a model tester of the connectors. With a timeout below the time of a creation, 8 ranks burnt 1,200
  versions in 30 s without a fault.
- **Cause.** The call after a timeout revoked the unfinished creation, and asked for a new version.
- **Fix.** The creation is kept, and the next call goes on waiting for it. That wait now also gives a manual heartbeat,
  which had been a lead.
- **Test.** `test_a_rebuild_that_times_out_goes_on_in_the_next_call`. The heartbeat has none.
- **Cost.** None.
