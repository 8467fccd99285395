# A new handle of the MPI library got an old checkpoint's number, and no files

- **Found by** a model tester.
- **How it showed.** With 5 committed, a program closed its handle and opened another. The rebuild gave `pset_mpi_kept` 2, and `last` was gone.
- **Cause.** The new handle met again on the same version, and launchers restore only as a version begins.
- **Fix.** With `--keep`, a handle that has met on a closed one's version asks for the next. At first it asked without meeting, and so voided a slower rank's commit, as another model tester found.
- **Not done.** The same between two open handles. Each would revoke the other's communicators for ever.
- **Cost.** One more version for each such change of handles.
- **Test.** `test_a_new_handle_goes_on_from_what_the_closed_one_had_committed`.
