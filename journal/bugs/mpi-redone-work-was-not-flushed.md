# Work that survivors redid after `MPI_Finalize` was not flushed

- **Found by** a model tester. A rank died while the others, already finalized, waited in the last `pset_meet`. All redid the step, only the new ranks flushed it, and the job gave 0.
- **Cause.** `MPI_Finalize` deletes `MPI_COMM_SELF`'s attributes, so a second call had no callbacks to run. The libraries behind them have shut down, so running them again is not safe either.
- **Fix.** A finalized process makes way for a spare when its set meets again. It does so at the creation's end, so that all go after one meeting and count as one crash. It first asks whether the job has ended, since the manual's loop comes to the rebuild while another rank calls `pset_end`. The creation's last barrier tells the other members, which wait for the next version.
- **Failed attempt.** At first those returned from the rebuild. With a short step they finalized in turn, and were replaced in turn, until `--max-crashes` ended the job.
- **Regression.** Ranks with no callback went too, which emptied a model tester's shrinking set. They have nothing to flush, and now live on: `test_ranks_that_finalized_with_nothing_to_flush_live_on`.
- **Cost.** Such a fault takes the memory of every rank that has run callbacks, and counts as two crashes. In a set that shrinks it can end the job with 137.
- **Test.** `test_work_that_is_done_again_after_mpi_finalize_is_flushed_too`.
