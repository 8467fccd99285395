# A taken `PSET_ROOT_PORT` ended the job as the program's failure

- **Found by** reading, and shown by a model tester.
- **Cause.** The port is drawn from the world's stamp, and nobody looked at it.
- **Fix.** Rank 0's launcher tries the port before its ranks start and after they are gone. If it was taken and the world has failed, the next world gets
  another. Asking for a new version at once was rejected: other nodes' ranks have started by then, and most programs never use the port.
- **Cost.** Two `bind` calls for each world, on one node.
- **Test.** `test_a_world_whose_root_port_is_taken_gets_another`, `TakenPortsDoNotExcuseAFailureForEver`.
- **Found in the fix** by a model tester: rank 0's own closed connection kept the port taken, so its failure was excused. After the ranks, only a listener
  counts (`test_a_ranks_own_closed_connection_on_the_root_port_excuses_no_failure`).
