# `pset wait --stall` gave up a sound job on a joiner with a full disk

- **Found by** a model tester of the operator's tools. It exited with 75, "no quorum".
- **Cause.** A daemon without a seat hears no beats, and the command took its word for the job's state.
- **Fix.** It already pulls from other daemons whenever its own is out of touch. No time counts as a stall in which one of them says that it is in touch.
  If the disk has had no room even for the note with the key's path, it can ask nobody, and takes no word from a daemon without a seat.
- **Test.** `test_a_joiner_with_a_full_disk_does_not_take_a_sound_job_for_stalled`, seen to fail without the fix.
- **Cost.** On such a node `--stall` sees only a lost quorum, and without the note not even that.
