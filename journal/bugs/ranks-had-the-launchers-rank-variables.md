# Every rank took GPU 0

- **Found by** a model tester, with a site's wrapper that reads `SLURM_LOCALID`.
- **Cause.** Ranks inherited the variables of the launcher's own Slurm task, and got none of those that `mpirun` and Hydra set.
- **Fix.** One table in `launch/rank_variables.cpp`. Slurm's names are from its `src/common/env.c`, and the MPIs' from `env` under
  MPICH 4.0 and Open MPI 4.1 and 5.0. PALS's and Flux's are from memory. A scheduler's are set only if the launcher has them.
- **Test.** `test_every_managers_variables_give_the_ranks_own_place`.
- **Left.** Slurm's node lists still describe the launcher's own allocation.
