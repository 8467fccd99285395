# Telling jobs apart

## The problem

All of a user's jobs had one key and one port, and an empty daemon followed whichever job's wave
reached it first. A job that had lost a node kept calling that address. In 4 of 4 tries it took in all
three daemons of the next job there, and a process of the second program became its rank 2. The job's
random id was no help: it is made by `pset init`, and the harm is done before that.

A reused directory had the same fault from the other side. Its log drew a new job's daemon into the
old job, and its sockets and end note served the new job's processes.

## What identifies a job

| Option | Why not, or why |
| --- | --- |
| A key for each job | Safe, but only for those who think of it. The default must be safe |
| The host list alone | A requeued job often gets the same nodes |
| The scheduler's id alone | Jobs without a scheduler would still mix |
| A list of addresses | It changes when a dead node's name is dropped, or a node sees itself as 127.0.1.1 |
| **The list as written, and a name** | Chosen. The cost is that all daemons must spell the list alike |

A name inside the hosts file would have spared joiners an option. But a hosts file is the thing that
people keep and use again, and with it they would have used the name again.

The identity is checked in the handshake and not in each message. That costs 16 bytes a link, leaves
the pure machines alone, and lets both ends say what differs.

## An old job's directory

Refusing it is safe, but then yesterday's files stop today's job. Deleting it makes a restart from a
shell without the scheduler's variables destroy a log. So it is moved aside, and moved back when a
daemon with its identity starts there. That is safe because the log is moved and never copied: to the
old job the daemon was down, and its disk is as it left it.

The identity is in a file of its own, since processes must read it without a daemon, to know whether
an end note is theirs. A log without that file is from before names, and is known by its first roster.

A process has no host list, so two unnamed jobs in one directory look the same to it. The refused
daemon is the only witness, and leaves a mark that keeps new members and changes out. That also stops
the first job's late spares until the mark is removed, which we took over a stranger becoming a rank.

That left the process that attaches before the second daemon has tried. Nothing that it carries differs
from a late spare of the first job, so only time can tell.

| Option | Why not, or why |
| --- | --- |
| Compare sessions or ancestors | Under `ssh` or `mpirun` a job's own daemon and processes share neither |
| Refuse a second process with a live rank | It is a spare in the released docs, and the stranger may have a higher rank |
| Hold every late, unnamed attach for 5 s | Every slow spare of every unnamed job would pay for it |
| **`pset init` waits 5 s before it refuses** | Chosen. In the documented order no process starts before `init` returns |
| **A process looks for the mark during its first 5 s** | Chosen, for scripts in another order. It is a spare meanwhile, and can fill a rank that is vacant just then |

A process that is over 5 s ahead of its daemon still gets in.

A script that is run again has the first run's identity. `pset init` marked its own node's ended
directory, but `pset wait` on any other returned the old status. Now each daemon that starts on an ended
log leaves the mark. The end note moves with a log that is set aside, or the mark would be missed on its return.
`psetd & pset wait` can still ask before the mark is there. So a `pset wait` or `pset launch` that finds the job
already over gives a new daemon 5 s. That delays a true answer once, at a job's end, which we took over a false success.

## Ports

| Option | Outcome |
| --- | --- |
| Only the batch script picks a port | Jobs started by hand under a scheduler still collide |
| Listen on a second port if 7738 is taken, and dial that after a refusal | Argued only. A suspended job's daemon holds the port and refuses nobody, so each dial would wait 10 s |
| **The port follows from the name** | Chosen. Two jobs collide with a chance of 1 in 12,768, and a requeue draws again |

It has two costs. A firewall that opens only 7738 needs `--port`. And a joiner with the wrong name calls
a closed port and gets no refusal that names the cause, so each daemon's first message gives its name.

A daemon stays up to 2.5 s after its job has ended, which is when the next job starts. Its successor
waits 5 s for the port and the lock. That wait exposed a worse fault: with no name, the next run has
the same identity, pulled the ended log from a daemon that was still there, and exited. So an ended job
ignores empty daemons.

## Addresses

The old rule, a name's lowest address, failed when only the node itself saw a second one. The first
idea was to pick the own address nearest to the peers'. That breaks a site where all nodes see a
host's two addresses, since the others would still pick the lower. One rule for every host, nearest to
the host with the fewest addresses, gives the same answer from every node in both cases.

## Waiting without a daemon

`pset wait` lost the job with its daemon. Running it on every node would have left the batch script to
merge 2,500 answers. It now pulls the log from other daemons as a joiner does, which needed no new
message. A paused daemon is told from a dead one by its kernel: the lock is held, or the call is taken.
