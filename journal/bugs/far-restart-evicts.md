# A quick restart evicts a far node (open)

- **Found by** a model tester of the core: a restart of 0.42 s evicted at a round trip of 400 ms, once in six.
- **Cause.** A new link gives up after 400 ms (`LinkTimes::connect`). With a longer round trip the old links work on, but a restarted daemon opens none, and its processes go after 5 s.
- **Wrong guess.** The probes' limit of 300 ms was blamed. At a round trip of 600 ms, a trial build with 950 ms for probes still evicted, and one with 950 ms for links did not.
  At 350 ms, none of six restarts of 0.25 to 0.45 s evicted, so no test shows that the probes' limit alone does.
- **Not tried.** A limit that follows the round trip. A longer fixed one would slow the redial after a lost packet.
- **Test.** `tests/system/test_far_nodes.py`, expected to fail. It passes at a round trip of 200 ms.
