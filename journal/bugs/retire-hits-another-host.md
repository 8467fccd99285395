# `pset retire` of a retired host hit another one

- **Found by:** A model tester of the operator's tools.
- **Showed:** A repeated `pset retire nid004` retired `nid900`, which had its address by then; or the next host that did not resolve.
- **Cause:** `successor` followed the address, and all unresolved hosts shared one. `plan_retirements` made the same mistake.
- **Fix:** Both go by the name. The daemon refuses a retired seat whose address is another host's.
- **Test:** `NodeNames.ARetiredHostIsNotTheOneThatHasItsAddressNow`, `HostsWithoutAnAddressHaveNothingInCommon`, `RosterUpkeep.RetiringAnExpiredSeatTakes...`. An older test had pinned the following of an address; those two lines are gone.
- **Cost:** A host that came back under another name must be named by its new one.
