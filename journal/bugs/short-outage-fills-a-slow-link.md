# A short outage fills a very slow link for good (open)

- **Found by** a model tester of the core. It is kin to [the laggard on a busy link](laggard-on-a-busy-link.md), and was there before this release's last fixes.
- **Showed as** `OUT_OF_TOUCH` for as long as the load lasted, after an outage of 0.2 to 0.4 s, on a link of 400 kbit/s that the log filled to 45%. Not at 38%, nor at 5 Mbit/s.
- **Cause,** from the sockets' counters and reading. The link's queue passes 200 ms, so each pull seems lost, and `CatchUp::pull_news` asks the next peer for the same entries.
  Replies of up to 8 KiB skip the pacer, which would drop repeats.
- **Not tried.** Pulls could grow rarer while replies come late. That must not slow them under packet loss, where their number is what keeps a node from eviction.
- **Test.** `test_so_it_does_after_short_pauses_on_a_very_slow_link` is expected to fail.
