# Some MPI calls were never interrupted

- **Found by** a model tester of the clients. One killed rank stopped the job if another was in one of five kinds of
  wait. That survivors waited for ever in a long message to a silent rank was known.
- **Cause.** A derived communicator that was freed with a request open was no longer revoked. In Open MPI,
  `MPI_Dist_graph_create` ignores errors in a loop of receives; `MPI_Isendrecv` and `MPI_Request_get_status` never look
  whether a request has failed; partitioned transfers use a copy of `MPI_COMM_WORLD`.
- **Fix.** The first four now fail. For all else, a rank that has waited in MPI for 15 s after the revocation, with no
  piece of any message moving, exits, and a spare takes its place. That tells it from a slow transfer; blocking file I/O
  does not wait in MPI's loop.
- **Test.** `test_every_kind_of_wait_fails_at_a_new_version`, `test_senders_that_stay_stuck_make_way_for_spares`.
- **Cost.** A spare for each rank that is stuck. A freed communicator with open requests lasts until a later free.
- **On the way.** The test of `meeting_limit` then failed: an eviction was looked for only at doubling intervals, and so
  later than the 15 s. It is now looked for at every turn.
- **Then** [partitioned calls](mpi-partitioned-calls.md) were made to fail too.
