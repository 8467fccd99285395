# Every wait of the MPI library and of the PMI and PMIx servers

A model fixer read each loop and each unanswered request. The rule: a wait ends with a message and a status when what it waits for can no longer come.
"Revocation" includes a new version, an eviction and the job's end. Each wait in `pset_mpi_rebuild` also ends at the call's timeout, and says what it waited for.

## The library

| Wait | For | Ends by |
| --- | --- | --- |
| The meeting | Members, spares | libpset's statuses; the launcher's dead ends. A member that hangs before its first rebuild had no limit: **fixed**. |
| `outwait_ownerless_transfers` | Freed and buffered sends | The receiver's revocation or death; the watcher's kill after 15 s, with a message. |
| `await_creation` | MPI's communicators | Revocation; ten failures; a doubling limit from 15 s, which was silent: **it now says so**. |
| `outwait_old_ranks` | Ousted leases | Their end; revocation. Without a daemon, the launcher's `--patience`. |
| `await_checkpoint` | The launchers' restore | Revocation, which a node that can't fetch brings about. |
| `outwait_obstacle` | A version without strangers or broken links | That version; the job's end. Strangers are named. |
| Messages, probes, collectives, creations | Peers | Revocation; the kill after 15 s. A mute link took 15 minutes: **fixed**. |
| `MPI_Finalize` | Its own sends | Their arrival; revocation. A send that no live rank receives is the program's deadlock. |
| Locks of files | Another rank | Nothing, if that was stopped: **fixed**. The semaphore of a shared pointer serves one node, whose ranks go together. |
| ROMIO | Peers | Nothing: **turned off**. |
| One-sided transfers, remote locks | The target | Only the kill: **fixed**. |
| `MPI_Win_start`, `MPI_Win_wait`, local locks | A word in memory | The kill after 15 s, with a message. It costs sound ranks: **open**. |
| `MPI_Abort` | The job's end | 10 s, and then it is a crash, with a message. |

## The servers

| Wait | For | Ends by |
| --- | --- | --- |
| A PMI barrier | The node's ranks | A failure; an exit before `MPI_Init`. A neighbour that had finalized and exited held it for ever: **fixed**. |
| A PMI-2 value of the node | A neighbour's put | Nothing: **fixed** for neighbours that have finished. |
| A fence | Other nodes | A new version; the job's end; a node whose ranks have all finished; another kind of MPI. |
| The last fence | A rank that waits for a lost message | Nothing: **fixed**. |
| The first `MPI_Session_init` | All ranks | Nothing, if some were in `MPI_Init`: **fixed**. |
| An address, in place | The version's fence | Its failure, and then a look at the latest view; the job's end. |
| An abort | Nothing; it is not answered | The launcher's kill. |
| Spawn, names, fences of a part | | They are refused at once. |

## Left to `--progress-limit`

These wait for a live process, so nothing shows that the answer can't come. None was staged.

- `pset-pmix` hangs before it has registered the world.
- One thread of a rank waits in libpmi for a node's value that another of its threads would put.
- A program calls `PMIx_Fence` itself after a neighbour has finalized and exited. libpmix gathers the node's ranks, and the launcher sees nothing.
