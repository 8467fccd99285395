# A rank stayed frozen when the fuse blew as its lease returned

- **Found by** `tests/mpi/ensemble-storms`, with 50 worlds on six starved cores.
- **Showed.** A world that no fault had touched restarted, "since rank 0 was frozen".
- **Cause.** This one was found by reading, and gives the same symptom; the run itself did not record enough to prove it.
  The guard lights a new fuse before it continues the ranks. If that fuse blew in between, its SIGSTOP stayed pending
  on the stopped ranks, and the guard took it for somebody else's and left them alone.
- **Fix.** The guard looks at the fuse after it has read the pending stops. If the fuse has blown, it forgets them and tries again.
- **Test.** `test_a_fuse_that_blows_as_the_lease_returns_leaves_no_rank_frozen`, seen to fail without the fix.
