# Fortran kept the handle of a closed file, which then named another

- **Found by** a model tester. A log's text overwrote a restart file, and the job got 0.
- **Cause.** After a revocation `MPI_File_close` closes the file and fails. Open MPI's Fortran form writes the handle back only at a success.
- **Fix.** The library stands in for the Fortran forms of `MPI_File_close` and `MPI_Win_free`.
- **Test.** `tests/cases/clients/fortran-keeps-the-handle-of-a-closed-file`.
