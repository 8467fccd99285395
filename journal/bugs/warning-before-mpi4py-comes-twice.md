# A warning came twice if it preceded the import of mpi4py

- **Found by** a model tester.
- **Cause.** The import introduces the process as a program. The launcher took that for a fresh `exec`, which has had no warning.
- **Fix.** The report says that the process has run.
- **Test.** `test_a_warning_before_the_import_of_mpi4py_does_not_come_again`.
