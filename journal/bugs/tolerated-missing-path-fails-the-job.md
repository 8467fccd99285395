# A tolerated missing path failed a sound job

- **Found by** a model tester.
- **Showed as** status 127 for `/opt/tool || true; ./model`.
- **Cause.** A file that a shell could not run counted as a failed program.
- **Fix.** In the system's folders it is a suspect, which a later `MPI_Init` clears. Elsewhere it still counts.
- **Cost.** `/opt/misspelt; ./post` gives 0 again if `post` runs MPI, as in 0.5.0. [The two are twins](../one-verdict.md).
- **Test.** `test_what_a_script_tolerates_is_no_fault_of_its_rank`.
