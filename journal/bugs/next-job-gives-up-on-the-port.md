# The next job's daemons gave up on the port while the last one's ranks saved

- **Found by** a model tester.
- **How it showed.** They exited with 1 after 17 s.
- **Cause.** A newcomer could not tell an ended job's daemon from a running one's.
- **Fix.** An ended daemon holds an abstract socket named after its address, and a newcomer of the same user waits while that is there. A byte in the handshake would need the same key.
- **Cost.** None.
- **Test.** `test_the_next_job_waits_for_the_port_while_the_last_ones_ranks_save`, which was expected to fail.
