# MPICH's last barrier

## The problem

A broken connection must restart the world, but MPICH's ranks also close their connections as they finish, while a slower peer is still at work. So the ranks need a barrier before any of them closes.
Release 0.7.0 added an `MPI_Barrier` through an attribute of `MPI_COMM_SELF`, which our `MPI_Init` set. A model tester found three kinds of rank that never got it: one that calls MPI through `dlopen`'s handle,
one that is built for the standard ABI, and one without the preloaded library. A world of such ranks missed its breaks. A mixed world hung at its end, with no fault.

## The options

Only the last was built. The others were ruled out by reading.

| Option | Outcome |
| --- | --- |
| Keep the attribute, and let the ranks agree whether all have it | It ends the hang, but ctypes and Julia stay unwatched |
| Stand in for `dlsym`, so that a handle gives our `MPI_Init` | `RTLD_NEXT` goes by the caller's address, and sanitizers and allocators call `dlsym` before we are ready. Every program would bear that risk |
| Set the attribute late, from a socket call | That enters MPI from inside its own progress engine. A rank that uses only shared memory would never do so |
| No barrier: take a FIN for a sound close, and a reset for a fault | A close with unread bytes sends a reset too. A sound job could then restart at every end |
| Wait where MPICH closes its transport, in a barrier of PMI, if all ranks have announced that | Taken |

## The design

Every way to call MPICH reaches UCX or libfabric through the dynamic linker. As a rank opens its transport, it sends `pset_will_wait`. That must come before the ranks exchange their addresses, so the fence of that exchange carries
the announcements to every node, and all nodes count the same. Before a rank closes an endpoint it asks whether all have announced the barrier, and enters it only then. A break counts under the same condition.
While a rank waits it keeps its transport moving, as it did in `MPI_Barrier`.

Debian's MPICH 4.0 [already had such a wait](mpi-finalize.md), without the agreement, and now shares this one.

libfabric exports only `fi_fabric`, so we replace three of its tables. We do that only for the TCP provider. No other has breaks that we can see, and on some, MPICH closes a window's endpoint long before the end.

## What failed

- **Closing UCX's endpoints after the barrier.** MPICH 5 aborted in 2 of 10 sound runs of six ranks, with a reset during its flush. Nodes leave a fence at slightly different times. We now leave the endpoints to their worker, as for MPICH 4.0.
- **One request for the question and the barrier.** In a world with one rank that lacks our library, 5 of 25 runs aborted in the same way, since the others polled UCX while they awaited the no. I first blamed our error handler, but without it 4 of 25 aborted. The question now polls nothing.
- **Taking every `PMIx_Finalize` of Open MPI for its end,** in the like fix for [Sessions](bugs/coupled-sessions-hang-at-their-end.md). It calls that once as it starts. All the tester's scripts passed, and only the test with one rank without our library showed the extra fence.

## What is left

An MPICH that starts by PMIx gives nothing to a fence of PMI, and so is no longer watched. None of the builds that we test does that. Intel MPI and MVAPICH were not tried again.
MPICH's first `MPI_Session_init` still needs all ranks to go through our function, and refuses a mixed world with a message.
