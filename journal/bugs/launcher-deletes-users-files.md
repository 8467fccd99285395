# The launcher deleted the user's files in /dev/shm

- **Found by** a model tester of the launcher: `mpich_results.csv` and the folder `pset-launch-notes` went.
- **Cause.** Files were told by a prefix.
- **Fix.** A library's file must match its whole pattern, and be newer than the launcher. A launcher's folder must hold its
  mark. The patterns of MPICH 4.0, Open MPI, UCX and PSM2 are from their binaries; those of later MPICH, PSM3 and libfabric are
  from memory.
- **Test.** `test_only_mpis_own_new_files_are_removed`. It fails on the programs of 0.3.0.
- **Cost.** Libraries' files stay if the launcher and its janitor were both killed.
