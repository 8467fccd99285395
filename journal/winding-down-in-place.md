# Passing SIGTERM on to ranks of the MPI library

## The problem

When one launcher gets SIGTERM, the other nodes' ranks should get the chance to commit before the world loses that node. For worlds that restart, the log passes the signal on to all ranks.
Ranks of the MPI library hold the job's state in their memory, so 0.7.0 passed nothing on. A program in which rank 0 decides when all seal then lost its work since the last checkpoint.

## The options

Only the last was built. The others were ruled out by reading.

| Option | Outcome |
| --- | --- |
| Send SIGTERM to all, as for worlds that restart | It kills the ranks without a handler, which could have gone on |
| Send a warning such as SIGUSR1 | A program that follows the manual listens for SIGTERM |
| Send a marked SIGTERM, which the library's own handler ignores | It interrupts the calls of ranks that have no use for it, and `/proc` does not show whose handler a process has |
| The launcher writes on the board, and each rank's library signals its own process if the program has a handler | Taken |

The launchers pass the same two fences as for other worlds. A rank without a handler counts as done at once, so a job without handlers holds the leaver only for a node timeout.

## What the first design missed

It let a signalled rank go on, and passed the signal on in every job. Reading it against other programs showed three ways in which that would have made things worse.

- **A handler that leads to `pset_leave`.** All ranks would leave, and the job would end with 0 and unfinished work. The program may even act on its flag after the next rebuild. So a rank that has taken this signal dies with its world, and can't leave.
- **A program without checkpoints.** If its handler exits, all state is gone, where 0.7.0 lost one node. So the job must have `--keep`, or the leaver must have seen a commit.
- **A set that shrinks.** It would shrink to nothing. Such a job passes nothing on.

The first run with `--keep` showed a fourth. The daemon gives the restore's fence and the exit's fence one place, and its refusal of the first made a node that should stay leave the job. The restore now gives that fence up first.

## What is left

A program that takes SIGTERM with `sigwait` or a `signalfd` has no handler, and is not told. A rank that answers with `_exit`, `pset_leave_start` or a leave with a time limit still ends the world on a signalled node.
