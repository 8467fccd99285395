# The promises on flushes, checked

These checks followed [the manual](../docs/flush.md), on one machine with a local disk. "Tests" means the system tests, each repeated 8 times.

| Promise | Check | Result |
| --- | --- | --- |
| One line serves a chain of jobs. | A shell program lost a node, was ended with 75, and resumed. | It held. |
| Status 0 means that the last checkpoint is on disk. | Tests with a full, hung, removed and overtaken folder, and with a last seal that is not committed. | The last case got 0, and [is fixed](bugs/last-seal-lost-with-status-0.md). |
| No world starts from before a flushed checkpoint. | Eight jobs in network namespaces lost one or two nodes to a cut: in mid-run, at the last seal, and in the last flush. | It held. Four got 74 with their last commit on disk, since a cut node never reported. |
| Any end flushes. | Tests, and three operator's ends of a program that seals all the time. | It held. |
| Ranks can wait and reject. | A C++ and a Fortran program sealed, waited, looked and rejected. Tests cover Python and the shell. | It held. |
| Damage and other shapes change nothing, and the trial is made once. | Tests. | A refused job may leave an empty `.draft-*` file. |
| `pack` and `unpack` give back the same files. | Tests, and a resume from a checkpoint that was unpacked and packed. | It held. |

After a rejection the launcher says "pset restart asked for it", and only `pset log` has the true reason.

`tests/mpi/flush-chains` passed 16 short runs. It strikes at random times, so it has left CI.

Not checked: NFS or Lustre, Slurm, ensembles, and SIGINT or a second `pset end` during the last flush.
