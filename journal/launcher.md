# The launcher: whose fault was it?

`mpirun` dies with any node, so pset became the process manager, with one MPI world for each version. Starting ranks
was the easy part. The hard part is that one death makes many ranks abort, and an abort must end the job if it is the
program's own. A launcher that sees `MPI_Abort` can't yet know whether a node has died: the verdict comes 0.6 s later
for a lost node, 5 s for a paused one, and never during a hold.

## Telling a failure from a fault

| Option | Cost of a real `MPI_Abort` | Wrong when |
| --- | --- | --- |
| Wait for a verdict, and end the job if none comes | over 5 s, and more in a slowed launch | any verdict is later than the timer: a hold, an election, a long timeout |
| Restart once or twice before giving up | reruns a failing program, with its side effects | two faults come close together |
| **Meet again, and compare the members** | one version and one meeting | a fault leaves every launcher alive and in touch, as when only the MPI network fails |

Only the last was built. The failing node asks for a new version, and all launchers meet on it, as they must anyway.
A meeting holds only if every member is alive. So if it holds with the same members, no node was lost, and no clock
takes part. `test_a_failure_beside_a_lost_node_is_not_the_programs` puts the verdict off with a hold, which no timer
would survive.

A meeting also returns the least of its members' values. Each launcher packs its account of the old world into that
value: precedence, time, rank, kind and status. So all agree on the cause with no further message. A clean finish is
the same thing: a second meeting on the same version, whose least value is "finished".

Time alone does not order the accounts. A killed rank's peers can abort, and be seen to, before its own launcher has
reaped it, so a kill outranks any abort. SIGABRT and SIGPIPE can be what those peers die of, so they go by time. And a
launcher about to kill its ranks first notes those that are already dying, or it would take another's SIGKILL for its own.

That was not enough under a wrapper script. A soak that killed a random rank of four every 0.1 s passed 1,466 kills
without wrappers, but with them MPICH 4.0's job ended twice, after 346 and 65: the shell was about to report the kill
when the launcher killed it. A wrapper whose MPI process has died now gets a second to pass the status on.

"The same members" covers the layout's sets too, not just the world's. Moving a rank from one component to the next
can leave their union as it was, and the aborts that the restart causes would have ended the job. That ran finished programs twice, and was
[undone](bugs/finished-program-runs-again.md).

## A program that keeps dying

Five crashes in ten minutes was the first thought. It never ends a job whose bug strikes half an hour after each
restart, and it ends one whose ranks are killed by hand five times. So crashes count only against their like (one rank,
or one signal of the program's making), a long life forgives only the others, and twenty of any kind end the job too.
An unmodified program shows no progress, so these numbers are a judgement and not a measurement.

## Cleaning up

The kernel's signal on a parent's death reaches a wrapper script, but not the model under it. So the launcher is a
subreaper, and a forked janitor waits for its death. Open MPI can be told where to put its shared memory; MPICH can't.
Reading each rank's maps before the kill would miss the ranks that died first, and could take a user's own files. The
launcher instead removes files with MPI's names on which it can get a write lease, which shows that nobody has them
open or mapped.

## Wrong guesses

- Offering PMI-1 and PMIx together was expected to need no setting. MPICH 5 aborts when it sees both, until
  `MPIR_CVAR_PMI_VERSION` chooses.
- The layout was to come from the daemon's status, but a daemon forgets it once its sets exist. Spare nodes, which
  attach last, failed. It is read from the log.
- Standard input was rewound for each world with `lseek`, which would also rewind a shell that reads its script from it.
- After the job's end the launcher asked for the next view again and again, and used a whole core during the grace.
