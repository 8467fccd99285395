# Ranks that print stood still until Slurm marked the first node down

- **Found by** a model tester.
- **Showed as** no step for as long as that took.
- **Cause.** Only Slurm's verdict unblocked the output.
- **Fix.** A copier that is blocked while pset misses that node is ended too.
- **Cost.** That task's further output is only in its node's file.
- **Test.** `test_no_rank_waits_for_an_srun_that_has_fallen_silent[False]`.
- **A regression.** At first one sight of a blocked copier killed it, so a pause of the first daemon cut busy output off, as a model tester found. It must now have written nothing between two looks, which costs 10 s more.
