# Nobody ended a freed request, or a buffered send to the dead

- **Found by** a model reviewer, who saw that the manual had come to forbid `MPI_Request_free` of an open request, and by a model tester of the
  clients, whose `MPI_Bsend` gave `MPI_ERR_BUFFER` for ever after two kills.
- **Cause.** Only a wait ends a transfer after a fault, and nobody can wait for these.
- **Fix.** `freed.cpp` keeps freed requests, and `buffered.cpp` gives back the buffer of a send to a dead rank.
  `pset_mpi_rebuild` waits for both kinds before it meets, and first asks for the new version that makes their receivers decline.
  Waiting after the meeting would deadlock, since a creation does not poll while it is in PMIx.
- **Test.** `test_a_freed_request_does_not_outlast_the_rebuild`, `test_a_buffered_send_to_the_dead_gives_its_buffer_back`.
- **Cost.** Such a transfer to a silent rank costs its sender after 15 s, as any long send does.
