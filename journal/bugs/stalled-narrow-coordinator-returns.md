# A coordinator that had stalled, and whose path lost long packets, was elected again and again

- **Found by** the simulator's final run, seed 12000515.
- **Showed as** three more terms in which nothing committed, and a member still in the job after 10 s.
- **Cause.** A deposed coordinator stands again at once if it had a quorum within two waits for a reply. Its own stall of 0.4 s had
  stretched that from 0.2 s to 1 s, for 5 s. The daemons below its stuck relays knew of no stall, and deposed it after 0.4 s. So it
  took itself for sound, did not stand aside, and won with the longest log.
- **Fix.** While its entry is unheeded, that time follows its last Beat's wait for a quorum, and not the delays that it remembers.
- **Test.** `Paths.ACoordinatorThatHasStalledAnd…`, seen to fail without the fix. The first scripts passed: it takes a tree in which
  a majority can be won while the coordinator still beats, here 13 nodes.
- **Cost.** A coordinator that has lately stalled, and is deposed in a round of over 0.8 s, may now stand aside like any other.
