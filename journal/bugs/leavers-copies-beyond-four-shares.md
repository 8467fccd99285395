# Leavers' last copies were refused once the others held four shares

The four shares are a bound that pset chose for a running world. Between worlds the ranks' own memory is free, so a launcher now also takes what fits into a quarter of its free memory, as `keep/room.cpp` measures that.
Beyond this the survivors can't hold the checkpoint, which is a limit in `docs/keep.md`. The test is `test_leavers_hand_over_more_than_the_others_shares`.
