# Under ksh and tcsh, `./misspelt; ./model` gave 0

- **Found by** a model tester.
- **Cause.** Of those shells only a complaint is seen, which counted as a tool's, and a later `MPI_Init` cleared it.
- **Fix.** A complaint that names a path counts as a failed `exec` does, for tasks too.
- **Test.** `test_only_a_missing_path_counts_though_a_model_follows`.
