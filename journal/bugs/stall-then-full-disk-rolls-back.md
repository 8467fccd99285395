# A stall, and then the coordinator's full disk, rolled the job back

- **Cause.** For 5 s after a stall, daemons wait up to a whole node timeout for a Beat. The coordinator stepped down without a word, and its kernel still answered.
- **Fix.** A working coordinator that steps down sends a Resignation, and the turns begin at once. A cap on the patience would have cost starved jobs elections.
- **Test.** `Touch.OutlastsAStallOfAllAndThenTheCoordinatorsFullDisk`, seen to fail on 0.4.0.
- **Also.** A coordinator that froze after such a stall was still waited for that long, as a model tester showed. Only the wait for its next wave is now capped, at 300 ms short of the span of touch; candidates keep their patience.
  On loopback, a starved job whose Beats are 0.7 to 1 s apart may now hold an election. `Touch.OutlastsAStallOfAllAndThenAFrozenCoordinator` tests it.
- **Open,** from a check of a record: 12 daemons with the ARP wait stalled for 3 s, and 1.2 s later five froze. The others served again only after 1.9 s, and two calls were refused.
  The patience that the stall had taught them is the likely cause. It was seen once, and not traced.
