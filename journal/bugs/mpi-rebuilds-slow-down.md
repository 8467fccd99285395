# Each rebuild was slower than the last

- **Found by** a model tester of the clients. With 3 ranks it went from 6 to 780 ms in 200 rebuilds, and `mpirun` was
  busy in PMIx.
- **Cause.** Open MPI gives each PMIx group a value, which `mpirun` keeps and sends again with every later group. Only
  other PMLs than `ob1` could read it.
- **Fix.** The library's groups leave that directive out. The 200th rebuild takes 2 ms.
- **Test.** `test_a_creation_leaves_mpirun_no_value_and_destructs_no_group`.
- **Cost.** None.
