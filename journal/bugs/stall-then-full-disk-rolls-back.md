# A stall, and then the coordinator's full disk, rolled the job back

- **Cause.** For 5 s after a stall, daemons wait up to a whole node timeout for a Beat. The coordinator stepped down without a word, and its kernel still answered.
- **Fix.** A working coordinator that steps down sends a Resignation, and the turns begin at once. A cap on the patience would have cost starved jobs elections.
- **Test.** `Touch.OutlastsAStallOfAllAndThenTheCoordinatorsFullDisk`, seen to fail on 0.4.0.
- **Left.** A coordinator that freezes after such a stall is still waited for that long.
