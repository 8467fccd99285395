# A lease that returned continued ranks that others had stopped

- **Found by** a review of eased tests.
- **Showed.** Tests had to send a stream of SIGSTOPs to freeze a rank.
- **Cause.** The backstop sent SIGCONT to everything.
- **Fix.** It notes which processes are stopped before it stops any, and leaves those alone that have not run since. After the fuse has blown, a pending SIGSTOP marks them. A stop that comes while pset's own lasts is still undone: the kernel keeps no count of stops.
- **Test.** `test_a_lease_that_returns_continues_no_rank_that_others_have_stopped`. The other tests send one SIGSTOP again.
- **Cost.** One file is read for each process before a stop.
