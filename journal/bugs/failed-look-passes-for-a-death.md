# A failed look at /proc passed for a rank's death

- **Found by** two model testers.
- **Showed as** a sound rank that "was killed", when its launcher had no descriptor left or `hidepid` hid it. After `MPI_Finalize` the false death hid a real failure, and the job got 0.
- **Cause.** A file that could not be read meant a dead process, or one without children.
- **Fix.** A look gives yes, no or unknown. Only `getsid` can say that a process is gone, and it needs no file. A list says whether it is whole.
- **Cost.** A world does not end while its launcher can't look.
- **Tests.** `ProcFiles.AFailedLookIsNeitherADeathNorALackOfChildren`, `test_a_launcher_without_descriptors_takes_no_rank_for_dead`, `test_under_hidepid_a_program_is_not_dead_and_an_agent_is_not_waited_for`.
