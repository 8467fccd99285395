# A copy of a dead node's log passed for the whole history

- **Found by** a model tester.
- **Showed as** "The job is whole" from `pset report`, and 2 from `pset get` for a set that was committed after the node's death.
- **Cause.** `JobLog::read_alone` doubted a log without an end only beside a lock file or an end note, or if it had no room.
- **Fix.** Every copy without an end has a gap: nothing in it says how far the job went.
- **Cost.** A copy of a running job's log gets a page but no verdict, and `pset report` exits with 1.
- **Test.** `test_a_copy_of_a_dead_nodes_log_does_not_pass_for_the_whole_history`.
  `test_a_whole_copy_of_an_unfinished_log_from_memory_is_sound` allowed the silence, and now requires the warning.
