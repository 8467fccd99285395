# With the MPI library, an abort gave 137 or 0

- **Found by** model testers.
- **Showed.** `MPI_Abort` with 42 after `pset_leave` gave 137, and `MPI_Abort` with 0 ended the job with 0.
- **Cause.** A leave or an end revokes the communicators, as a fault does, and an abort after a fault raised SIGKILL. The code 0 was passed on.
- **Fix.** Such a rank exits with the code, which for a member is a crash all the same. 0 becomes 1.
- **Test.** `test_an_abort_gives_its_code_and_never_0`.
- **Cost.** None.
