# Real machines

The plan was the full job on about 128 machines, then 1,000. No machines could be had: requests for 17,
8 and 5, half an hour apart, were all refused. So real machines have shown nothing yet, and what
follows comes from rehearsals on one.

## A drill with nobody in charge

A machine that steers the others would be lost to the very faults under test, so each plays its own
part by the clock. The one-machine drill chose victims by looking at the job. Now they are drawn from
the plan alone, and only what one machine can see by itself is left to it: whether it has the
coordinator, or a relay. The price is that a victim drawn from ocean may have become a spare by then.
In the first rehearsal a lone kill after a partition hit such a process, and made no version.

Wall clocks that agree within tens of milliseconds can't time a 50 ms recovery, so each machine
measures its clock by UDP pings and the report states the bound.

Outages are inferred from where a machine's record stops, not declared: nobody knows to the second
when an outside tool will strike, and a machine that is replaced comes back when it does.

## Wrong guesses

- **A slow heal that was the rig.** With 128 pretend machines as loopback addresses of one network
  namespace, evicted processes took up to 7.1 s to learn of it after a heal, close to the promised 10 s.
  I blamed the tree's mending and reported it. The fault's own record showed that the 128 nftables
  updates had queued up: the cut took 4.8 s to make and 8 s to lift. With a namespace for each, the same
  heal took 0.2 s. Hence `tools/drill/rehearse`.
- **Losing a machine's record costs more than its own calls.** I expected only its arrivals at meetings
  to be missing. Its proposals were missing too, so the checker took their swaps for evictions, and
  reported 71 violations in a run of ten nodes. The report now names such machines, and the manual the
  checks that are left out.
- **The audit read a sixth of the versions.** It counted the 64 scratch names, which it never reads,
  towards its sample. That showed as soon as the report printed versions seen beside versions read back.

## Faults from outside, on one machine

A power cut had only been imitated, by cutting files short. The rehearsal now gives each pretend machine
ext4 on a loop device and shuts it down without a flush. With syncs disabled, 270 daemons lost 44 MB and
the check failed under `catch_up`; ten daemons came back old, and it failed under `no_reuse` and seven
more. I had expected `no_loss`, but the lost versions were made again with other members.

For a slow disk, I weighed a cgroup's throttle, which differs between cgroup versions and sets a rate
where the scenario gives a time, and freezing the machine's file system, which blocks buffered writes
too. The image lies on a second file system instead, and that one is frozen: a write took under 0.1 ms,
and its sync 607 ms.

The first runs found two faults in the drill's own record, and none in pset:

- **An outage was never sure.** With one machine gone for good, the checker saw no quorum after a power
  cut of the rest, stopped checking progress, and passed. Only "not settled" in the report gave it away.
  An outage is now sure from a second after the machine's last trace.
- **Processes were blamed before they existed.** One full-size run failed with 2,587 `catch_up`
  violations. Starting programs had stalled on the whole machine, for a reason that I did not find, and
  3,002 processes were born over 9 s after their drill came back. With each counted dead until its
  birth, the same history passed. A returning drill now records its launches.

Another full-size run was stopped with no verdict, when the machine's memory reached 81 GiB.

## Sizes

With a host for each node, a machine's part of a 70 s run with 20 nodes was about 27 KB. With an OS
process each, 160 processes and 49 repairs made up to 80 KB.

Stopping all 2,550 daemons and 40,800 processes and starting them again on their disks took 7.6 s from
the restart to the rebuild, and all 34 versions were read back. 140 daemons took 6.2 s, so most of that
time does not depend on the size.
