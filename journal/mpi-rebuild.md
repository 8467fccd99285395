# Rebuilding MPI communicators

The problem: after pset has agreed on a new list, get every survivor out of MPI and into new
communicators, with Open MPI 5.0.11. Each step below came from a stack dump of a hung or crashed run of
the Fortran Tidewater (16 ranks and spares, on 8 cores of a heavily loaded machine).

## Getting out of the old communicators

| What the watcher thread did | Six kills in a row | Six freezes in a row |
| --- | --- | --- |
| Revoke | 0 of 8 runs | 0 of 4 |
| Also turn MPI over, and tell it that the departed are dead | 8 of 8 | 4 of 4 |

My first guess was that a revocation ends every call. It does not end a send that waits for its
receiver (here 4 KiB was enough): the receiver has to decline it, and the receivers were asleep in
`pset_rebuild`. So the watcher calls `MPI_Iprobe` until the next meeting. A frozen receiver declines
nothing, so the watcher also raised, locally, the PMIx event by which `mpirun` reports a death.

That was wrong too. In the first 50 full runs 2 hung, both when the sleeper woke 30 s later.

| For a frozen rank that holds others up | Six freezes, then wake all |
| --- | --- |
| Tell MPI that it is dead | 6 of 8 |
| Have `mpirun` kill it | 2 of 8: `mpirun` reports such a death to nobody |
| Kill it, and tell MPI 3 s later | 16 of 16; 26 of the 96 sleepers never printed their eviction |

The hung survivors were in long sends on the *new* communicators. I take it that the sleeper answered a
message that they had given up, and whose request had been reused; I did not prove that. Killing only
when the program is really inside MPI keeps 40,000 ranks that merely compute from asking for it. The
3 s are a weakness: confirming the death needs more of PMIx's structures than I wanted to declare by
hand, and conda-forge's package has no `pmix.h`.

Revocations are kept local. Open MPI's source broadcasts them under the sender's own number for the
communicator, which differs between processes for those made from groups. Each process hears from pset
anyway. This came from reading; I did not measure it on its own. Nor are old communicators freed, since
their numbers would be reused while an evicted process can still send.

## A death during creation

A preloaded library kills one rank inside one of its first three creations.

| Version | Runs that passed | What failed |
| --- | --- | --- |
| Creation on a thread that is left behind | 17 of 24 | Mostly a crash in `ompi_comm_revoke_local`: the notice of a death walks all communicators, and a half-made one has no collectives yet |
| `ompi_comm_set_rank_failed` replaced by nothing | 20 of 32 | No crash, but later creations hung |
| Abandoned threads parked, from a progress hook | 196 of 200 | Hangs, with everyone alive |
| A new version after 15 s | 200 of 200 | |

The hangs of the second row fit one cause: the abandoned thread kept polling, and so took in a new
communicator's first messages before it existed. Parking also stops it from burning a core. I did not
find the cause of the last hangs.

Before that last change, TCP in place of shared memory passed 50 of 50 of these, and 20 of 20 runs with
two kills and a freeze. One run under Slurm, with `mpirun` over five simulated nodes, survived a kill
and a freeze. When Slurm took those nodes back, `mpirun` said that it can't recover from losing a
daemon; I did not try a node's loss apart from that.

## Not taken

- One creation for the whole set, then `MPI_Comm_split`: not tried.
- Letting a woken process rejoin as a spare: it worked at first, but can't once some of its peers' MPI
  may have been told of its death.
