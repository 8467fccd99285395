# A guard against deadlocks killed a rank that was only held up

- **Found by** a review of [that guard](deadlock-in-open-mpi-hangs-the-rebuild.md).
- **How it showed.** A callback held one poll for 18 s as a rebuild began, and the rank killed itself. By reading, so it would under a debugger that holds one thread, also in `pset hold`.
- **Cause.** The guard was a bare limit of 15 s, which knew of no hold, quorum or second handle.
- **Fix.** The guard is gone. [The deadlock](rebuild-hangs-after-a-cut-read.md) that led to it has a fix of its own. That fix takes all fragments of tag 0x10 to have one callback, which holds in Open MPI 5.0.11: only `btl_base_am_rdma.c` sends that tag, and always with `am_rdma_descriptor_complete`.
- **Cost.** A deadlock that is not yet known would hold up a rebuild for good.
- **Test.** `test_a_rank_whose_poll_is_held_up_in_a_rebuild_keeps_its_place`, which failed with the guard.
