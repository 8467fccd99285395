# A rank that is killed amid a write to shared memory can stop the MPI library's job for good

- **Found by** a model fixer of the connectors, in 2 of about 550 kills of `tests/mpi/trials long-shm` on three cores. None of some 440 such kills over TCP showed it.
- **Cause.** Open MPI's `sm` transport gives each rank one queue for all writers. A write swaps the tail, and then links the old tail or sets the head. A death between the two breaks the queue.
  In one run the receiver spun in `sm_fifo_read`, by its stack, and the others waited for it. In the other every later creation hung, which fits a head that was never set; that run was not traced.
- **Open.** No fix was tried. A repair would have to rewrite a queue whose layout depends on Open MPI's build, while live writers use it. To turn `sm` off would send all of a node's messages through TCP.
  `OMPI_MCA_btl=self,tcp` does that. No wrong result was seen.
- **Test.** `test_a_death_amid_a_write_to_shared_memory_leaves_the_receiver_able_to_rebuild`, expected to fail. It makes the first step of such a write by hand, and passes without that.
  Tests with many kills over shared memory can meet it by chance. They count as expected failures only if they then find a queue with a tail and no head, and no wrong result or crash.
  A victim's own queue does not count.
- **Since.** [A node's ranks are replaced together](../mpi-without-mpirun.md), so no live rank has a dead one's shared memory. `test_a_death_amid_a_write_to_shared_memory_leaves_the_job_able_to_rebuild` passes.
