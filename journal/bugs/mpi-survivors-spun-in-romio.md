# Survivors spun in ROMIO

- **Found by** a model tester of the clients, with `OMPI_MCA_io=romio341` and a node lost in a collective write.
- **Cause.** ROMIO goes on with the data of a failed collective, and bypasses all of the library's guards for files.
- **Fix.** `pset_mpi_init` selects OMPIO, as it overrides the other parts that a revocation can't end.
- **Cost.** ROMIO's hints and drivers can't be used with the library.
- **Test.** `test_a_wish_for_romio_takes_no_guard_away`.
