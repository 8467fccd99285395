# A huge repair never committed

- **Found by** a model tester of the agreement core. The journal had inferred the second half.
- **Showed as** no repair when every other one of 40,000 processes in 209 sets died, and 66 MiB more in a log at each try.
- **Causes.** At 16 bytes a splice the entry was over the 64 MiB of a frame. And its planning outlasted the election timeout, for each successor alike.
- **Fix.** A list is logged whole where that is shorter, and a message may have 1 GiB. A coordinator whose own work overran sends an Overrun wave,
  and all then wait twice that long for a coordinator whose kernel answers. Doubling the timeout after some short terms was
  proposed, but would also slow the election after a few real deaths.
- **Tests.** `Repair.LogsAListWhole…` in `tests/unit/planning`, and `Overruns.*` in `tests/unit/sim`. Only the second was run without its fix.
- **Cost.** A repair with 256 splices in a list encodes it twice. For some seconds after an overrun, a frozen coordinator is replaced later.
