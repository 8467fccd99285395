# With its input closed, the launcher gave rank 0 a descriptor of its own

- **Found by** a model tester who replayed other projects' bugs.
- **Cause.** `psetd` filled descriptors 0 to 2, and `pset` did not.
- **Fix.** Both call one function.
- **Test.** `test_standard_descriptors_may_be_closed`. It fails on the programs of 0.3.0.
