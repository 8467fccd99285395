# `pset_check` said `UNCHANGED` 2.5 s into a cut

- **Found by** a model tester of the clients' record, once, on busy cores. That run was not repeated; the cause is from reading, and the simulator shows it.
- **Cause.** A coordinator on the small side beats on for one and a half election timeouts, and its beats kept that side in touch for a whole span after that:
  1.6 s in all on an idle machine, and 3.1 s once delays have lengthened the timeout.
- **Fix.** A beat says for how long its sender has lacked a majority, and that is taken off what processes are told. It leaves 1.2 s, and 1.8 s with the longest patience.
- **Not changed.** The patience stays in the span. Without it, a slow election on a crowded machine would roll every job back.
- **Test.** `Touch.IsNotKeptUpByACoordinatorThatHasLostItsMajority` in `tests/unit/sim`. No cost.
