# What the user exported missed the ranks, or reached pset-pmix

- **Found by** a model tester, with a preloaded profiler: it brought Open MPI 5 into a `pset-pmix` that was linked to libpmix 4.
- **The same kind.** All `PMI_*` and `PMIX_*` were dropped, `PMIX_INSTALL_PREFIX` too. Dash, which ran `--program`, drops exported
  functions. Ranks inherited the launcher's raised limit on open files.
- **Fix.** Only an outer manager's own variables are dropped. The launcher takes `LD_PRELOAD` and `PMIX_*` out of its environment,
  and gives them to ranks alone. `--program` runs under bash. Children get the user's limit back.
- **Test.** `test_launch_environment.py`.
