# A program with floating-point traps died in `MPI_Init`

- **Found by** a model tester of the clients, with `-ffpe-trap=invalid,zero,overflow` and Debian's MPICH. It ran under `mpiexec`.
- **Cause.** The launcher sets `HWLOC_XMLFILE`. hwloc read that file through libxml2, which divides by zero on purpose as it starts.
- **Fix.** The launcher also sets `HWLOC_LIBXML_IMPORT=0`, so hwloc uses its own reader.
- **Test.** `test_a_program_may_trap_floating_point_errors`, seen to fail with MPICH without the fix, and the tester's script.
