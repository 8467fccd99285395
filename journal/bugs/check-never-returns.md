# `pset_check` never returned in a process that was stopped again and again

- **Found by** a model tester of processes, as a lead from the code.
- **Cause.** A process that has just woken waits two node timeouts for its daemon to hear a majority. Each new sleep began that wait again.
- **Fix.** One call waits for that much running time in all.
- **Test.** `test_a_check_returns_in_a_process_that_is_stopped_again_and_again`, seen to fail without the fix.
- **Cost.** None.
