# Partly open: a coordinator that freezes within a Beat of a stall of all rolls the job back

- **Found by** a model's sweep over the times in `Touch.OutlastsAStallOfAllAndThenAFrozenCoordinator`. It was seen only in the simulator, without an ARP wait.
- **Shows.** All daemons stall for 0.3 or 0.49 s, and the coordinator freezes in the next 0.1 s. `pset_check` says `OUT_OF_TOUCH` before a successor is elected.
- **Cause,** by the trace's times and by reading. The one Beat after the stall says that no majority has been heard meanwhile, so it renews no touch. It still restarts the wait for an election.
  Only a stall of over a ride-through makes daemons ask for new proof.
- **Fix.** When such a Beat finds its quorum promptly, the next goes out at once. The script, now `AStallOfAll.*`, failed before. It costs one Beat after each stall.
- **Left.** A freeze within that Beat's round trip.
- **Built, but not taken.** To count the wait from such a Beat's last majority, down to one election timeout. The script then passed at ten phases of the Beat, at all of which it fails now.
  That also brings elections sooner under loss and load, and neither seeds nor a starved job were run with it.
- **Test.** `test_open_fault[ACoordinatorThatFreezes]`, an expected failure.
