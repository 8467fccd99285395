# From a daemon to its processes

**Problem.** A repair and a meeting each end with a daemon telling its processes, and a meeting begins
with all of them telling the daemon. A node has 16 to 128 processes. In the one-machine benchmark
2,550 daemons and 2,550 OS processes of 16 attachments share 32 cores, so each context switch on this
path is paid 2,550 times. A process must also see every meeting's outcome with the exact view at that
point of the log, even if it slept through it or its daemon restarted.

## What is shared

| Option | For | Against |
| --- | --- | --- |
| The current lists, which processes read in place | no copy in each process | a view must outlive later changes, so the daemon would wait for readers, frozen ones too; a sleeper misses outcomes |
| Entries over each socket | simple | a write for each process and entry; `pset_check` needs a system call or a thread |
| A ring of committed entries, which each OS process applies to its own view | the daemon never waits; one write and one wake-up for all; processes run the daemon's own `View` | each OS process keeps the lists, as runs |

We chose the ring, on structure: the others were not built. A process that is lapped, or whose daemon
restarted, fetches the entries that it missed, so there is one way to learn anything. Other nodes'
attachments are cut from the ring and go to a table that `pset_describe` reads in place. With 40,800
processes the daemon's shared memory came to 1.4 MiB.

A restarted daemon welcomes a process only once it has applied all that the process has. The new
memory is then mapped over the old at the same address, so `pset_check` needs no lock to survive it.

## Wake-ups

- Messages pass through a mailbox in shared memory. The socket carries only a doorbell byte, sent
  when the daemon has not been rung since it last looked, and tells each side of the other's death.
- An OS process holds its arrivals until all of its members have come, and so does a node. That
  delays no meeting. A partial arrival goes out after 50 ms, only so that the missing can be named.
- The daemon wakes everyone with one write to an eventfd that nobody reads. Each process watches it
  edge-triggered. Blocking calls and `pset_descriptor` have an epoll each, because one shared epoll
  would let a blocking call use up the program's edge.
- The calling thread drives the client. The library's thread is not on the path.

One daemon, memory disk, a shared 32-core virtual machine with other work on it; means of 300 to 2,000
rounds. Costs are those of one OS process.

| OS processes x attachments | Call | Round | CPU | Context switches | Doorbells |
| --- | --- | --- | --- | --- | --- |
| 1 x 16 | rebuild | 92 us | 36 us | 1 | 1 |
| 1 x 16, on the daemon's core | rebuild | 33 us | 18 us | 1 | 1 |
| 16 x 1 | rebuild | 193 us | 13 us | 1 | 1 |
| 128 x 1 | rebuild | 1,452 us | 26 us | 1 | 1 |
| 1 x 16 | latest | | | | 1 |
| 1 x 16, on the daemon's core | latest | | | | 1.95 |

`pset_check` took 7 ns, and `pset_lookup` of a current version 56 ns with the freeing of its result.

The worry with 'latest' was that a daemon on the same core would pre-empt the process at each of its
16 asks, none of which may share a ticket that was taken before it. It happens about once, so asks are
not held back.

## Telling a slow disk from a one-way cut

A change must be refused within 2 s on a side with no majority, but a node that hears the coordinator
and can't reach it believes itself in touch. Refusing every change after 1.6 s would also refuse those
that wait for a slow disk. So when a change is repeated, the desk also asks for a 'latest', which
needs both directions and no disk. Each answer renews the change's 1.6 s.

## What went wrong

- The client gave every open call a chance to move after every entry. With 40,800 attaches open in
  one OS process that took 6.3 s. Doing so only after a new epoch made it 0.18 s.
- The desk kept the first cause that it had found for a death. The coordinator ignores a freeze
  during a hold, so a process that froze and then crashed would have stayed until the release. A
  crash now outranks a freeze. This was found by reading the planner, not by a test.
- The client's `Link` and `Channel` had the same names as the transport's, in one namespace. No
  compiler says so; a search for repeated class names found it.
