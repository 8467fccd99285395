# Long lines of different nodes were mixed under `pset run`

- **Found by** a model tester of the launcher.
- **Cause.** A pipe takes only 4 KiB whole, and several launchers wrote to one.
- **Fix.** They take turns by a lock. One that is stopped with the lock is passed over after a second.
- **Test.** `test_long_lines_of_several_nodes_stay_whole_in_one_pipe`. It fails on the programs of 0.3.0.
- **Cost.** Two system calls for each write. Not measured.
