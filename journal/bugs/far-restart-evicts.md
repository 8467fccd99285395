# A quick restart evicted a far node

- **Found by** a model tester of the core: a restart of 0.42 s evicted at a round trip of 400 ms, once in six.
- **Cause.** A new link gave up after 400 ms (`LinkTimes::connect`). With a longer round trip the old links worked on, but a restarted daemon opened none, and its processes went after 5 s.
- **Fix.** An overdue dial waits on for 2 s, beside the new ones, which come as often as before. A limit that follows the round trip would not serve a daemon that has just started.
- **Wrong guess.** The probes' limit of 300 ms was blamed. A node that is heard while no probe is answered counts as behind a firewall, and has the process timeout.
  With that limit unchanged, none of 30 restarts evicted, at round trips of 250 to 900 ms.
- **Tests.** `tests/system/test_far_nodes.py`, which was an expected failure, and `Transports.ADialThatIsAnsweredLate…`.
- **Cost.** Up to 16 more descriptors.
