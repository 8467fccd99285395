# A process from lost commits got a live one evicted

- **Found by** a model tester, after a `pset recover` that lost commits.
- **Showed as** "crashed" in the log for a live process, which had got the id of one that attached in the lost commits on its node.
- **Cause.** A daemon takes the claim of a process that is ahead of it, so as not to miss it while catching up. That claim took the id from its owner, and a death under it stayed on record for whoever got the id next.
- **Fix.** Such a claim displaces no owner until the daemon has compared their logs. An attach that this daemon made itself clears what was known of its id.
- **Test.** `test_a_process_from_lost_commits_does_not_get_the_heir_to_its_id_evicted`.
- **Cost.** None.
- **Left,** by reading: if the daemon restarts again and the old process is back before the heir, the heir can still be reported.
