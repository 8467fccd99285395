# A one-sided transfer to a neighbour that has left never ends (open)

- **Found by** a model tester.
- **How it showed.** An operator moved a rank, which left in time. Its neighbour was amid a long `MPI_Get` from it, and was killed as stuck after 15 s. A reader on another node rebuilt at once.
- **Cause.** A transfer is ended only once its peer's TCP connection is closed for good. One through shared memory has none.
- **Not fixed, and no fix was tried.** A rank that has left may live on and answer late, into a buffer that the program has taken back. So a fix must know that its process is gone and its answers are taken in, or drop them.
- **Test.** `test_a_read_from_the_window_of_a_neighbour_that_has_left_ends` is expected to fail.
