# Behind a Python wrapper, a killed rank ended the job with 247

- **Found by** a model tester of the clients, with `sys.exit(subprocess.call(...))` and one SIGKILL.
- **Cause.** Python gives a signal as its negative, and the launcher knew only 128 + the signal.
- **Fix.** 247 and 241 count as SIGKILL and SIGTERM, from a wrapper whose program was between `MPI_Init` and `MPI_Finalize`.
- **Test.** `test_a_python_wrapper_passes_on_that_its_program_was_killed`, seen to fail without the fix.
- **Left.** Other signals still end the job with the wrapper's status, since programs exit with numbers such as -1 and -6 themselves.
