# Never giving up a message to a rank that may be alive

The problem: a long send to a frozen rank outlasts a revocation. The library had `mpirun` kill that rank, and
3 s later told MPI that it was dead, with no proof. Open MPI's answers carry the address of the sender's
request, so a rank that outlived the kill could complete whichever message had that address by then. With
the kill request dropped by a preloaded library, the survivors went on into the next version while the
victim still lived; that is now a test.

| Option | Verdict |
| --- | --- |
| Confirm the kill through `mpirun` | A rank killed on request is reported to nobody. From memory of its runtime's source, other nodes' daemons don't track its state either; not tried. |
| Ask `mpirun` for SIGKILL, a death that it does report | Its source shows that a signal goes to the whole job, whatever the target. |
| A rank on the same node kills it | Not built. It needs process ids that survive containers, and does nothing for a rank that is alone on its node. |
| A kernel timer that kills a rank unless it keeps being reset | Not built. A suspended job would lose every rank. |
| **SIGCONT to the whole job, and otherwise wait** | Chosen. |

A woken rank learns of its eviction, revokes its communicators and declines the send, which is MPI's own way
out. If it dies, `mpirun` reports a death that it has seen. Either way nothing is assumed, and the 3 s, the
reading of history and the forged event are gone. 12 of 12 runs with two kills and a 30 s freeze passed.

The price is for freezes that SIGCONT does not end, and for silent nodes: ranks with a long message under way
now wait, where they used to go on unsafely. I thought of having them exit after some seconds, but the
library can't tell them from ranks in a slow MPI-IO call. The layout's `meeting_limit` is that decision, made
by the user, so the library only adds that an evicted rank which is stuck in MPI exits. Programs that must
live through a node belong under the launcher.

## Spares of another launch

One such spare made every rank stop with an error. Preferring the same launch would not do once those spares
run out. So ranks attach with their `mpirun`'s name as their family, set as the library is loaded, and a
place is never given to another family. A stranger that an operator puts in by hand is waited out like a
vacancy.

## `MPI_Abort`

Under `--with-ft ulfm` it kills only its caller, so each spare replayed the step and aborted too. It now ends
the job, unless this rank's communicators are revoked or have a dead member: then some library may merely have
aborted on the fault's error code. A true abort that coincides with a fault comes again in the replay.

## Where the examples start

They took "nobody has a value" for step 0. That the meeting now keeps its last agreed value is not enough: that
is the step of the last *rebuild*, which may be 0 after a week, and a later job has none. So the Tidewaters
mark each complete checkpoint in the folder and take the later of the two. A stale writer can only move the
mark back to another complete one. My first version spread the mark with a sum, which changed who connects to
whom first and broke the two tests of a mute member; a broadcast did not.
