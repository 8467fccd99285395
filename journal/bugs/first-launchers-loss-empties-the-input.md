# Rank 0 got an empty input after its first launcher's loss

- **Found by** a model tester.
- **How it showed.** Only rank 0's launcher had `< deck`, and its node was lost before the first world. The job gave 0 on a spare's empty input.
- **Cause.** With no mark in the log, any launcher's input was taken for the job's.
- **Fix.** With no mark, an empty input counts only on the launcher that has rank 0 in the layout, or under `pset run`. Elsewhere the job fails if rank 0 reads. Logging a mark at the attach was not chosen: it leaves a loss before the attach.
- **Cost.** A job whose rank 0 first runs on a spare fails if it reads its input, even if no launcher had any.
- **Test.** `test_a_spares_empty_input_does_not_stand_for_one_that_was_never_seen`.
