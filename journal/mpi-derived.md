# Communicators that the program derives

The problem: halos on `MPI_Cart_create` hung in 7 of 8 kills, since only the library's own communicators were
revoked. A call to register others would miss those inside I/O libraries. The standard's profiling interface
misses Fortran, whose bindings call `PMPI_*`. So the library stands in front of the internal functions that
every creation passes through.

Revoking what exists was easy. The work was a death *during* a creation, which I provoked with a job that
derives, sums and frees all the time, in a different way for each version (`tests/mpi/trials derived`). Each
row came from stack dumps of the failure in the row above. A run has 14 kills, or 16 in the last two rows.

| Added | Runs that passed | What failed then |
| --- | --- | --- |
| Revoke with the parent; a barrier before first use | 0 of 2 | The *next* version's creation waited for ever. Creations take turns, and a failed one keeps its turn. |
| Duplicate `MPI_COMM_SELF` at each rebuild, which ends that turn | 0 of 1 | `MPI_Comm_create_group` never saw the revocation: nobody checks its bare receives. |
| Each step on a thread that is left behind | 0 of 2 | A later communicator's messages went astray. |
| A failed exchange ends its chain | 89 of 92 | A division by zero in `MPI_Intercomm_create`'s error path. |
| An empty broadcast returns success; `MPI_Comm_idup` is followed | 47 of 49 | Once two more ranks crashed in that call, and once a rank slept on in a revoked receive. |
| The empty broadcast returns an error; a stuck thread is roused again | 100 of 100 | |

The fourth row was the surprise. I had assumed that Open MPI's creations fail cleanly. But its chains
overwrite an exchange's error with the next link's success, so they go on with garbage, and one error path then
clears whatever slot of the communicator table that garbage names. `chains.cpp` makes the first error final.

The two fixes of the last row are guesses that fit the dumps. Each failure had come once in about 800 kills and
neither came in 1,600 after, which is weak proof. The sleeper may have been there before, hidden by the forged
death notice, which roused every thread.

**The barrier** is on a private communicator of the whole set. On the new one it could reach a member whose
creation had failed and whose next communicator got the same number. On the parent it would not do for
`MPI_Comm_create_group`, which only some of the parent's members call. The price is one more creation in each
rebuild.

**Freeing** is real only while this rank has seen no fault, since it has then taken every message meant for it.
Never freeing would be simpler, but a program that splits at every step would run out of numbers.

Not built: making derived communicators from groups, with the library's own proven path. It needs a PMIx
collective for each, and can't attach a topology.

This makes nine stand-ins for Open MPI's internals, which is the best argument for the launcher.
