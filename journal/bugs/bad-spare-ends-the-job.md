# A spare that lacked the program ended the job after a second restart

- **Found by** a model tester of the launcher's fixes, with a slow wrapper.
- **Cause.** A node stopped being new once it had started a rank, though that was killed before it had tried the program. And a
  `pset-pmix` that was killed on a new node was taken for one that can't start, so the node left.
- **Fix.** It is new until all of a world's ranks have reached `MPI_Init` there, or have run for `--init-limit`. Only a server that
  never registered its world makes it leave.
- **Test.** `test_a_spare_is_new_until_the_program_has_started_there`.
- **Cost.** A program without MPI that exits with 127 on such a node costs the node, and not the job.
