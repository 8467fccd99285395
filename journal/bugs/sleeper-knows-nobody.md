# A daemon that woke when all whom it knew had gone never found the job

- **Found by** a model that read the limits, where it passed for beyond fixing.
- **Cause.** Only the sleeper looked for the job, among the nodes of its old roster.
- **Fix.** Every 2 s the coordinator sends a pull to the next expired seat whose host has not joined again. A daemon without a coordinator already turns to a puller that is ahead of it.
- **Tests.** `ExpiredSeats.ASleeperFinds…`, which was expected to fail until then, and `test_a_sleeper_joins_again_when_all_whom_it_knew_have_gone`.
- **Cost.** One dial every 2 s while any such seat is left; `pset retire` ends that. With many of them, a sleeper waits 2 s for each.
