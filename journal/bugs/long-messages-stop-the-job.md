# Long messages deposed coordinators, evicted nodes, and never arrived

- **Found by** model testers of the agreement core, of liveness, and of failures known from other systems.
- **Showed as** five faults on links of 10 to 100 Mbit/s. A repair or a change of about 1 MB deposed each coordinator in turn, for ever.
  A change of 360 KB evicted its own coordinator. 60 joiners were sent 2 GiB and most got no seat. One joiner never got in under 20% loss.
  A daemon that had been paused for 3 s never caught up.
- **Cause.** The kernel was handed a whole message for every child at once, and Beats and answers to probes waited behind it.
  Whoever waited asked again after 200 ms, and each ask put another copy in the queue. A snapshot's parts were thrown away after 800 ms.
- **Fix.** [Freight](../../docs/protocol.md#long-messages): paced pieces that short messages overtake, with a topic by which neither end makes a second copy.
- **A case that this missed,** found by a model tester of the core: with the bottleneck in the switch the node's own queue stays empty, and 1 MB took over a minute and up to 16 elections.
  What is unacknowledged is now bounded too, but for the two segments whose acknowledgement a kernel may delay. It then took 23 s and no election (`test_a_long_change_does_not_fill_the_queue_of_a_switch`).
  That bound at first counted a silent peer's bytes for ever, which slowed the rest sevenfold at a round trip of 60 ms. They now count for 1 s. Only the tester's script shows that, since it needs a link with latency.
- **Not taken.** Counting an arriving frame as contact leaves the lower levels of the tree without Beats. A window paced by the daemons' own
  acknowledgements takes a starved daemon for a slow link. The kernel's counts of unsent and queued bytes tell the two apart.
- **Tests.** `SlowLinks.*` in `tests/unit/sim`, `snapshot_fetch_test.cpp`, `freight_test.cpp`, `Transports.ShortMessagesPassFreight…`, `tests/system/test_shortage.py`, and the simulator's
  fault "limit the rate". The first two and the system test were seen to fail without the fix.
- **Cost.** The wire has a new kind of frame. A long message is copied once more at each end, and its sender looks at its sockets every 0.1 to 8 ms while it waits. The time was not measured.
