# A relay that woke early in a cut kept its children in touch

- **Found by** a model tester of [the fix for late reports](late-out-of-touch.md), where it was wrongly put down as beyond fixing.
- **Showed as** `UNCHANGED` for up to 2 s into a cut, so that old ranks could run beside the next world.
- **Cause.** A beat counted from its arrival, however long a relay had held it.
- **Fix.** A wave carries its origin's real clock, and `Touch` compares the gap between two arrivals with that between the two starts. That needs no round trip and no common clock.
  A lag fades by an eighth of the time that passes, so drift and a longer path do no harm. Having the relay report its own stall would have missed one between its read and its write.
- **Test.** `ARelayThatWakesEarlyInACutKeepsNobodyInTouch`, seen to fail without the fix.
- **Second fix.** A new origin's first wave had nothing to be compared with. Each origin now carries on the clock of the last wave that it heard, and a wave by an unknown clock
  counts only after a 'latest'. `ANewCoordinatorsWavesThatARelayHasHeldKeepNobodyInTouch` was seen to fail on 0.4.0.
- **Cost.** A few bytes in each wave. A path whose delay grows by a second within a few seconds is reported, though beats keep coming.
