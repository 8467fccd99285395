# Debian's MPICH hung in `MPI_Finalize` behind a script

- **Found by** the model that listed what the journal and the manual admit.
- **Cause.** The mend was preloaded only if the command named the program.
- **Fix.** It is also preloaded if the command names no MPI program and that MPICH is installed. It acts only on calls from that
  library, and AddressSanitizer is told to bear it.
- **Test.** `test_mpich_is_mended_behind_a_script`. It fails on the programs of 0.3.0.
- **Cost.** On such a machine every scripted rank has one more small library, and the loader in a container that lacks it prints
  a warning.
