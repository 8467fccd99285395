# A send to a peer that had just died could hang a survivor for ever

- **Found by** `test_no_long_message_outlives_its_call_or_succeeds_with_other_data`, once. With eight such jobs on three cores, 2 of 76 runs of 22 kills hung.
- **Showed.** The main thread was in `event_del`, below `mca_btl_tcp_endpoint_close` and `mca_btl_tcp_endpoint_send`, and never came to the rebuild.
- **Cause.** When a write fails, Open MPI closes the connection under its send lock, and waits for the connection's read handler. Another thread, such as the
  library's watcher, may be in that handler, have read the same error, and wait for the send lock.
- **Fix.** A failed write inside a send closes nothing. Its fragment is queued, and the next poll closes the connection.
- **Test.** `test_a_rank_survives_its_peers_death_inside_a_write`, which holds the write up.
