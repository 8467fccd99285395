# `pset wait --stall` waited for ever on idle spares, and requeued a finished job

- **Found by:** A model tester of the bindings and the Slurm script.
- **Showed:** With both workers of a shrinking set crashed, the job held its nodes. When all members finished and left, it was requeued five times.
- **Cause:** It counted vacant ranks, whatever had made them so, and nothing else.
- **Fix:** It goes by `hindrance_of`. Counting every emptied set, as was suggested, would requeue a working job that has only lost a shrinking `io`.
  A job whose sets had all been deleted still passed for one that had yet to get members. A deleted set now counts once some process has gone, and the job as finished only if one has left; a model tester showed that crashes passed for that.
- **Test:** `Wholeness.*`, and the `--stall` lines of `test_report.py`.
- **Cost:** A job whose members all leave without `pset_end` gets status 1 after the stall.
