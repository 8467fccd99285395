# A rank that had opened `/dev/stdout` killed its filters as it exited, and the job ended with 0

- **Found by** a model tester of the clients, with no fault: a Fortran model whose log file is `/dev/stdout`, and `gzip <fifo >history.gz &`.
- **Cause.** A rank leads its session, and its output is a terminal. Opening that for reading made it the session's controlling terminal, so the rank's exit sent SIGHUP to its process group.
- **Fix.** An idle `pset-terminal` process takes each rank's terminal first, and a terminal has only one session.
- **Test.** `test_a_rank_that_opens_its_terminal_does_not_hang_up_on_its_filter`, seen to fail without the fix, and the tester's script.
- **Cost.** One more process, and one more `fork`, for each rank.
