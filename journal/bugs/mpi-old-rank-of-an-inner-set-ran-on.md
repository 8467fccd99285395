# A rank that was replaced in an inner set ran on beside its successor

- **Found by** a model tester. The program met on `ocean`, within the launchers' `world`. After `pset publish replace ocean 2 world/4` both processes wrote as rank 2.
- **Cause.** The successor waited for the old node's lease, but that node's launcher looked only at its own set. It saw nobody unseated, and surrendered the wait at once.
- **Fix.** Each handle shows its set and its meeting's epoch on a board that the launcher shares, from the rebuild's return until the next rebuild or the close. While a rank shows a place that it no longer has, the lease is not renewed or surrendered. Watching every set that has met would not do: it kills ranks that only move between components.
- **Cost.** A rank that is moved out of a set on which it has a handle has under a second to rebuild or close that. A process can have 64 handles.
- **Test.** `test_a_rank_has_stopped_before_its_successor_in_an_inner_set_begins`; `test_a_rank_that_keeps_no_lost_place_may_move_between_sets` guards the healthy moves.
