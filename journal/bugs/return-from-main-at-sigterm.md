# A return from main at SIGTERM cost the other ranks their last commit

- **Found by** a model tester.
- **Cause.** With the MPI library, a signalled rank waits in `exit` while others save. In C++ the destructor of `Process` detached before that, which is a crash at once.
- **Fix.** A member's `pset_detach` waits just as its exit would. The wait is not in `pset_mpi_close`, since a program may close its handle and then still save.
- **Test.** `tests/cases/clients/return-from-main-at-sigterm-costs-the-last-commit`.
