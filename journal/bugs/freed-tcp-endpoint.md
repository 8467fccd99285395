# A rank's leaving broke its neighbour's connections

**Seen.** Ranks of the MPI library left a shrinking set one by one. In 5 of 6 runs, two live ranks then reported a broken link, and a sound
node lost its ranks.

**Cause.** Open MPI makes a TCP endpoint for every peer, and frees it if shared memory reaches that peer. The library kept the pointer. At the
neighbour's death it shut the socket that it found there, which by then belonged to a connection to another node. A backtrace of each
failure showed both ends getting an end of file or `EPIPE`, with neither having closed.

**Fix.** The library drops the pointer in `mca_btl_tcp_proc_remove`. The trials missed it because in them a rank never outlives its neighbour.

Test: `test_a_rank_that_leaves_breaks_none_of_its_neighbours_connections`.
