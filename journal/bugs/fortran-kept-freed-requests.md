# Fortran survivors crashed on their open requests

- **Found by** a model tester.
- **Showed.** After one node's loss, ranks that used `MPI_Waitany` and then waited for the rest died by SIGSEGV on every sound node.
- **Cause.** A failed call frees requests, and Open MPI's Fortran layer passes handles, statuses and indexes back only on success.
- **Fix.** `fortran_waits.cpp` stands in for all eight calls that complete requests, in all three Fortran bindings.
- **Test.** `test_fortran_learns_which_requests_a_failed_call_has_completed`.
- **Cost.** Two small allocations in each such call, where Open MPI has one or none. Not measured.
