# A process that outsleeps its daemon gets `UNKNOWN` (open)

- **Found by** a model reviewer, in [the fix for the job's end](end-was-a-timer.md).
- **Cause.** A daemon stays for 15 s at most. If the stopped process has missed more than shared memory holds, the outcome of its last meeting or change is then only in the node's log.
- **Not tried.** The library would have to read that format.
- **Test.** `test_a_process_that_outsleeps_its_daemon_learns_that_its_meeting_held`, expected to fail. It passes if the process wakes after 3 s, or has missed little.
