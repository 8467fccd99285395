# `pset wait --stall` gave up a sound job on a joiner with a full disk

- **Found by** a model tester of the operator's tools. It exited with 75, "no quorum".
- **Cause.** A daemon without a seat hears no beats, and the command took its word for the job's state.
- **Fix.** A daemon that has no seat and can't write its log says nothing of the quorum. It follows the log, so its word on vacancies stands.
- **Wrong at first.** The command asked peers whether they were in touch, and then dropped its own daemon's word on vacancies too, as a model tester of the fix showed.
  In a quiet job peers also hold a pull for two beats, so their answer often missed a look. That was taken out.
- **Test.** `test_a_joiner_with_a_full_disk_does_not_take_a_sound_job_for_stalled`, seen to fail without the fix.
- **Cost.** On such a node `--stall` does not see a lost quorum.
- **Again** for a disk that has just begun to hang, which a daemon takes a process timeout to find. A seatless daemon's word on the quorum now counts only after that time.
  `test_a_joiner_whose_disk_begins_to_hang_does_not_take_the_job_for_stalled` was an expected failure before.
- **Tried.** Taking no seatless daemon's word on the quorum mended that case, but by the code no such daemon would then see a lost quorum. Runs did not settle it, so it was left out:
  with and without it, a joiner that started as the quorum went gave 75, and one that started 3 s later gave no 75 within 6 s.
