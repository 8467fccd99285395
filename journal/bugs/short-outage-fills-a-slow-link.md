# A short outage fills a very slow link for good (open)

- **Found by** a model tester of the core. It is kin to [the laggard on a busy link](laggard-on-a-busy-link.md), and was there before this release's last fixes.
- **Showed as** `OUT_OF_TOUCH` for as long as the load lasted, after an outage of 0.2 to 0.4 s, on a link of 400 kbit/s that the log filled to 45%. Not at 38%, nor at 5 Mbit/s.
- **Cause,** from a trace of the daemon's messages. Once the link's queue passes 200 ms, everything seems lost, and each remedy adds to it. Every peer answers the same pull, and observers send the waves too.
  The daemon also doubts the coordinator, and sends 100 pings and 19 pre-votes a second, whose answers come over that link.
- **Tried,** with the tester's script. The daemon stayed behind every time, so none was kept:
  pulls at intervals that double up to 1.6 s (3 runs); one ping in 100 ms to each peer (1 run); that, and one probe in 100 ms (1 run, at the second outage).
  All of these together would weaken the detector under packet loss, where their number keeps a node from eviction.
- **Narrowed** by [one sender at a time](laggard-on-a-busy-link.md#one-sender-at-a-time). A trace had shown three peers' chains of answers side by side, since each answer brought a new pull.
  A daemon that pulls also leaves the coordinator's watch to others, which took its pongs from 50 a second to 2, and its parent allows for its round trip before probing it.
  Of six outages of 0.2 to 2 s, four were then made up for within 8 s. After the others the lag stayed at 20 to 57 entries, where it had grown without end. A model tester still saw it grow, in one run of two.
- **Left.** Observers' copies of each Beat and Decision take about a fifth of such a link.
- **Test.** `test_open_fault[AShortOutageOfAVerySlow]`, in the simulator. The test with real daemons failed only now and then.
