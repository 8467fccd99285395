# A wrapper that hung on a mount beside a live helper held up its world for ever

- **Cause.** `/proc` alone can't tell a hung wrapper beside a live helper from [a hung helper beside a live program](helper-on-a-hung-mount-swaps-its-node.md).
- **Fix.** A launcher whose ranks have waited in `MPI_Init` for `--init-limit` says so in the log. Once most others have, any hung lookup of a rank that has yet to call `MPI_Init` counts.
- **Not taken.** Going by the peers alone. Rank 0 may prepare its input for an hour, and so would each spare in its place.
- **Left.** A program without MPI has no peers that wait, and still needs `--progress-limit`.
- **Tests.** `test_a_hung_start_is_noticed_beside_a_sound_helper`, whose mount now hangs until the test is over; `test_a_slow_wrapper_is_not_swapped_though_the_others_wait_for_it`.
