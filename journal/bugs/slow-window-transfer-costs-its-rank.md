# A rebuild killed the rank whose one-sided transfer took over 15 s

- **Found by** a model tester of [the wait for such transfers](old-put-lands-after-the-rebuild.md), with 256 MiB at 100 Mbit/s and `pset restart`.
- **Cause.** A rank makes way once it has been in MPI for 15 s with nothing moving, and only messages counted as movement.
- **Fix.** Each fragment that arrives over TCP counts.
- **Cost.** One atomic increment for each fragment.
- **Test.** `test_a_slow_transfer_to_a_window_costs_no_rank_at_a_rebuild`, which fails on the old code.
