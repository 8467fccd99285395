# A PMI wait for a neighbour that had finished never ended

- **Found by** a review of every wait (waits-of-mpi.md).
- **Cause.** A node told the fence of finished ranks only once all of them had gone, so a barrier that lacked one stayed open. A wait for a node's PMI-2 value had no end at all.
- **Fix.** The job ends with 1 when a rank is in a barrier and a neighbour has finished, or when all that are left wait for a value.
- **Test.** `test_a_wait_for_a_neighbour_that_has_finished_ends_the_job`.
