# A pause of 0.3 s behind a new firewall evicted a node

- **Found by** `scenarios/long/hiccups.toml` at ab2a4e8: one node in 180 such pauses. A denser drill of 22 rounds did not repeat it.
  A simulated one, which paused relays together with their children, did so about once in 50 rounds.
- **Cause.** The relay's successor could not dial the child, so the child had to call out. Its own stall had lengthened its wait for a beat to 650 ms.
  The coordinator knew nothing of that stall, and judged it after 500 ms. The real run's logs fit that, in that no witness heard the node, but do not prove it.
- **Fix.** The calls go by the patience that the whole job shares (`Patience::of_others`).
- **Test.** `Paths.ARelayTakesBackAChildThatPausedWithIt`, seen to fail without the fix. With it, 800 of the simulated rounds evicted nobody.
- **Cost.** A daemon that has stalled calls its parent as early as any other does.
