# Ranks waited for room that only they could make

- **Found by.** A model tester.
- **Showed.** A rank filled `/dev/shm` through `$PSET_KEEP_NODE` and crashed. With no spare, its node's ranks never started again.
- **Cause.** The wait for room ignored the refusal of its swap.
- **Fix.** After a refusal the ranks start, if the world's own files are written.
- **Cost.** Ranks that can't run in a full memory crash every 6 s, which counts towards `--max-crashes`.
- **Test.** `test_ranks_that_have_filled_the_memory_start_again_if_there_is_no_spare`.
