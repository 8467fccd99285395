# A survivor crashed if its window owed the dead rank a reply

- **Found by** a model tester, in 4 of 6 runs of up to 89 kills.
- **How it showed.** At a peer's death, a rank on another node died of SIGSEGV in `mca_btl_tcp_endpoint_close`.
- **Cause.** Open MPI gives the reply to a one-sided call no callback. When a connection fails, it calls that of each queued fragment unchecked.
- **Fix.** The library gives such a fragment an empty callback before it is queued.
- **Cost.** One comparison for each fragment over TCP.
- **Test.** `test_a_rank_survives_the_death_of_one_to_which_its_window_owes_a_reply`; the crash was seen on the old code.
