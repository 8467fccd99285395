# With the MPI library, successors ran beside the ranks that they replaced

- **Found by** model testers.
- **Showed.** A cut-off rank wrote for 0.7 s beside its successor. After a neighbour's exit with 0, an evicted rank wrote on without bound. Reading showed the same for `pset_detach` and for `pset publish replace`.
- **Cause.** Only launchers' slots counted as ousted, so nobody waited. And the neighbours' kill waited for a status other than 0, while their lease was renewed.
- **Fix.** The rule for slots now holds for these ranks. The coordinator logs their ousting, `BlockLease` counts no later renewal and surrenders once they are gone, and every rebuild waits for either. An exit with 0 is a crash like any other.
- **Test.** `test_a_rank_has_stopped_before_its_successor_begins`; `test_no_successor_waits_for_the_lease_of_a_launcher_that_lives` guards the cost.
- **Cost.** After a silent loss a rebuild ends when a restarted world could begin: about 0.35 s after the new version, or 1.2 s after a rack's loss. After a crash it waits for the neighbours' deaths and one more entry. `tests/mpi/recovery-times` shows both; it was not run.
