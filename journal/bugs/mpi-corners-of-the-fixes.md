# Five corners of the MPI library

- **Found by** a model tester who was given its fixes. The first two were new with them.
- **A rank with a partitioned request crashed in `exit`,** and lost its output: the watcher polled a list that had been destroyed. Such globals now last.
- **`MPI_Waitall` never returned** if a request of another handle was open. It now waits only for those that the fault will end.
- **A plain receive got a partitioned send's first message.** That now has a tag that no program can use.
- **A message that `MPI_Mprobe` had matched cost its sender.** The rebuild now discards it.
- **Freeing a communicator under a persistent collective or an `MPI_Comm_idup` crashed.** Both now count as references.
- **Test.** `test_a_request_or_message_that_is_left_open_harms_no_rank`.
- **Cost.** Two partitioned messages between two ranks whose tags differ by a multiple of 2^28 fail unless they are made in the same order.
