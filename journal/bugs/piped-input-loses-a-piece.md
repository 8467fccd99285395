# After a launcher's loss, rank 0's piped input lacked 4 KiB

- **Found by** a model tester of the launcher, under `pset run`. The job ended with 0.
- **Cause.** A thread of the launcher read a piece from the pipe, and then wrote it to the shared spool. It could be killed or
  frozen between the two.
- **Fix.** A process of its own moves each piece, under a lock, and from a pipe with one `splice`.
- **Test.** `test_no_input_is_lost_with_a_launcher_that_is_passing_it_on`, seen to fail.
- **Cost.** One more process while rank 0 has a pipe or a socket, and a message each way for each 4 KiB up to 64 MiB.
- **Wrong turns.** `splice` alone leaves a frozen launcher to take a piece when it wakes, and a lock in the launcher lets it hold
  up the next world.
- **Found in the fix** by a model tester. A spooler that was frozen with its whole node kept the lock. Whoever wants it now wakes
  the holder (`test_a_frozen_holder_of_the_inputs_lock_holds_nobody_up`).
- **Found in the fix** by a model that read it. A piece was lost in silence if the spool could not be written, or the spooler was
  killed between a socket and the spool. The spool is now marked during such a move, and a mark that stays ends the job with 1
  (`test_input_that_cannot_be_kept_ends_the_job`).
