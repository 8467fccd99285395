# C++ gave the ended job's status as 0

- **Found by** a model tester of the connectors, by reading: after `rejoin`, `leave` and `end`. An evicted Tidewater
  rank exits with that status.
- **Cause.** Those C calls have no result to carry it.
- **Fix.** The header starts and finishes a request, which has one.
- **Test.** `test_cpp_errors_have_the_ended_jobs_status`.
- **Cost.** None.
