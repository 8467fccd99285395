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
communicator's first messages before it existed. Parking also stops it from burning a core. The last
hangs are explained below.

Before that last change, TCP in place of shared memory passed 50 of 50 of these, and 20 of 20 runs with
two kills and a freeze. One run under Slurm, with `mpirun` over five simulated nodes, survived a kill
and a freeze. When Slurm took those nodes back, `mpirun` said that it can't recover from losing a
daemon.

## The last hangs

200 more runs gave no 15 s wait at all, but 2 hung for good, in a way that the 200 of 200 had not shown.
One death for each `mpirun` was too slow a way to look, so I wrote a job with 24 deaths, each followed by
a creation that must succeed. My first version of it gave every death to one rank, which pset left vacant
after the fifth; those 70 runs were void. The second stalled 4 times in 192 deaths. There were two causes.

**The 15 s wait.** In the dumps, one set's members all waited in the barrier that ends a creation. In
Open MPI's source (5.0.7, from Debian), the first message between two members of a communicator made from
a group has a longer header. If it is taken in before the receiver has the communicator, it is put aside
with that header, and later matched as if it had the short one, so it is never found. The creating thread
doesn't poll at that moment, but any other may. Plain MPI shows it without a death: four ranks made 300
communicators in a row, and with a second thread calling `MPI_Iprobe` they hung after 67, 45 and 29.

Our second thread was the abandoned one. It was parked from a progress hook, but hooks run after the
shared-memory poll, so a thread that woke late from PMIx polled once more. The library now wraps
`opal_progress`, and parks before the poll. A lock makes a new creation wait for a poll that has already
begun. I also suspected the numbers that Open MPI reuses after a failed creation; that needed no change.

**The hang for good.** A rank that had finished creating began a long send to one that had not. That one
revoked nothing, since its communicators were not all made, so it never declined the send. Revoking those
made so far is not enough, because the receiver may be parked inside the very creation. So each
communicator also gets a barrier before anyone uses it.

| | Before | After |
| --- | --- | --- |
| `trials series`: waits of 15 s | 21 in 682 deaths | 0 in 1,920 |
| `trials series`: jobs hung for good | 2 of 30 | 0 of 80 |
| One death a job: hung for good | 2 of 200 | 0 of 400 |
| The draft of the series, without long messages: waits | 4 in 192 | 0 in 768 |

Both fixes went in together, and I did not measure them apart. The 15 s limit stays, for programs with
threads of their own in MPI.

Over TCP, 2 of 16 series lost a rank to a segmentation fault in `PMIx_Group_destruct_nb`, and so ran out
of spares at the end. That function walks PMIx's list of groups without a lock, while PMIx's own thread may
be removing the group of another creation. I take the other to be an abandoned one, but did not prove it.
It is not fixed. Skipping the destruction might avoid it, at the price of a leak in `mpirun`; at 2 in
2,704 deaths, telling would take a much longer trial than these.

**On starved cores the 15 s wait is still there.** The test of 16 deaths had two such waits once, beside seven other tests and a build, and none in 47
further runs of it, up to twelve at a time. With 60 busy loops and six such jobs on 13 cores, two jobs stood still for 9 s. In both, pset's meeting had held; the
dumps of one had the members inside Open MPI's creations and their barriers. I did not find out whether they were slow or hung, nor whether the shorter repair made this likelier. A
[likely cause](bugs/mpi-faults-within-derivations.md) has been fixed since, and the test runs beside the others again: 108 jobs, three quarters of them such series, had no stall of 12 s,
four at a time beside four busy loops on four cores.

## Losing a node

I expected `mpirun` to end the job in every case, and looked for a setting to stop it. In the source of its
runtime, a lost daemon ends everything before the job's "recoverable" flag is read. But a silent node is
not noticed until TCP gives up, and until then the rebuild works, since it needs only the daemons that
have members. [docs/mpi.md](../docs/mpi-library.md#losing-a-node) has the runs. My first launch agent spoiled the
silent case by exiting when the node's processes died, which `ssh` could not know.

## Not taken

- One creation for the whole set, then `MPI_Comm_split`: not tried.
- Letting a woken process rejoin as a spare: it worked at first, but can't once some of its peers' MPI
  may have been told of its death.
