# A `pset-fuse` that died between two looks left the ranks stopped

- **Found by** a review.
- **Cause.** The guard found the fuse whole, and `Fuse::light` then found it blown and lit another. So nobody continued the ranks that it had stopped.
- **Fix.** Only the guard looks, once in a turn.
- **Cost.** None.
- **Test.** `test_ranks_go_on_whenever_the_fuse_dies`, which forces the race.
