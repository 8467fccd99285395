# Sets as MPI process sets

The problem: under the launcher `MPI_Comm_create_from_group` hung in Open MPI 5, and no library listed the job's sets.

| Option | Verdict |
| --- | --- |
| The PMIx server names the sets | Open MPI 5.0 never asks for a set's members, and conda-forge's MPICH has no PMIx. |
| The server does PMIx groups, and PMI 1.2's `barrier_in group=` | Not built. Both are collectives on a part of the world, and the fence has only whole worlds. |
| **The preloaded library answers** | Chosen. One binary serves both families, since it passes handles on as words. |

Three things follow from it.

- **Open MPI's context ids are computed in the rank**, from the tag, the members and how often that pair has been used. The
  group's barrier had hidden that Open MPI loses a message which comes before its communicator, so those are held. The MPI library links the same file.
- **MPICH makes a communicator of the world in the first `MPI_Session_init`.** It exchanges all addresses then, and so never asks
  for a barrier on a part. The launcher stays at PMI 1.1.
- **Open MPI meets in the last `MPI_Session_finalize`**, or a rank answers a peer that has exited.

The preloaded library brings no C++ runtime, so it loads `libpset` only when a program asks about sets. A second file format
for the sets would have cost every restart of every program.

`tests/mpi/launch-trials MPICC --runs 50`, with every fault but `storm`, passed 50 of 50 on each of Open MPI 5.0.11 and MPICH 4.3.2 and 5.0.2.

Two surprises, both MPICH's own: its Fortran `MPI_Session_get_nth_pset` counts from 1, and 4.3 takes an unknown name for fatal whatever the handler.
