# Trying the launcher, and the hang in Debian's MPICH

The trials give each node its own network, IPC and process ids, since with shared ones UCX quietly uses shared
memory between "nodes". A silent node is a bridge port that has been detached, which tells neither side.

On the first attempt Open MPI 4.1 and 5.0, MPICH 5.0 and LAMMPS each passed 50 of 50. MPICH 4.0.2 passed 3 of
its first 8: in the other five the job never exited. In the dumps of one, six ranks were in the PMI barrier of
`MPI_Finalize`, and two were polling UCX before it. Over TCP, closing an endpoint needs an answer, and a rank that
waits for PMI gives none. MPICH removed that barrier in 2023 (its pull request 6596). Faults have no part in it,
and an earlier study saw it under MPICH's own `mpiexec`.

| Option | Short runs without faults that exited |
| --- | --- |
| Nothing | 3 of 4 |
| Answer that barrier at once, as the launcher could if it knew which one it is | 4 of 10 |
| Kill the ranks once some wait there | Not built: it would lose what programs do after `MPI_Finalize`. |
| **Preload a barrier that keeps answering, and close no endpoint** | 37 of 37, and then 50 of 50 trials |

I expected the second to work, being nearly upstream's fix. I take it that UCX 1.13 also waits for a peer that
has exited, but did not look.

A preload in every rank would break programs built with AddressSanitizer, and print warnings in containers. So
the launcher looks for Debian's library name in the programs on its command line. That misses programs behind
a script, for which the manual gives the variable. Finding the library in a running rank would be exact, but
too late for that world. Scripts [are covered now](bugs/mpich-hangs-behind-a-script.md).

## LAMMPS

It needed no change, only an input that reads its restart file if there is one. To compare bits, the run without
faults also reads that file back at each checkpoint, since a restart reorders atoms and so the sums of forces.
The draft's name holds the world's stamp: with one fixed name, a rank that woke with the draft still open would
write into the new world's finished file. Both were precautions; I did not see either fail.

One later series with LAMMPS broke off after 10 passes: a sleeping node's namespace had vanished, with no word
from its launcher. Its first process can only be killed from outside the node, and the machine was shared with
other tests that kill processes, but I found no culprit. The series was run again in full, and the trial now
records such a node's exit status.
