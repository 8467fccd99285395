# A side set that shrank cost the checkpoint in memory

Giving the checkpoint up is right, since a rank may have written its files by its rank in that set. What was wrong is that the user learnt of it at the first fault.
`--keep` now refuses such a layout at the start, with 2. The expected failure `test_a_side_set_that_shrinks_costs_no_checkpoint` asked for the unsafe answer, and
`test_a_layout_in_which_ranks_of_the_world_would_shrink_a_set_is_refused` takes its place.
