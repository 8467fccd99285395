# A wrapper could not trap a signal that the batch script ignored

- **Found by** a model tester of the clients, with `trap '' USR1` before `pset run --mpi`. The warning was lost, and so would SIGTERM have been.
- **Cause.** Ranks inherited the disposition, and a shell can't trap what was ignored at its start.
- **Fix.** The warden resets SIGTERM, SIGINT and the warnings, as `mpiexec` does. SIGHUP stays ignored under `nohup`.
- **Test.** `test_ranks_can_trap_what_the_batch_script_ignores`, seen to fail without the fix.
