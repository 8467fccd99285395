# After an outage, ranks that the lease had stopped were evicted as frozen

- **Showed.** With the MPI library and a process timeout of 2 s, an outage of the whole network cost up to three of four nodes their ranks, and the job its memory. Release 0.6.0 lost none.
- **Cause.** A daemon counted its processes' silence for as long as it was in touch, which is over 2 s into an outage. The shorter lease stops the ranks after 0.55 s.
- **Fix.** Silence is not counted while the node has no lease and hears no coordinator.
- **Not taken.** Excusing all time without a lease. A far node never has one, so its frozen processes would stay for good.
- **Test.** `LeaseInAnOutage.RanksThatItsEndHasStoppedAreNotTakenForFrozen`.
