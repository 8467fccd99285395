# A shutdown just after the finish ran a Slurm job again

- **Found by** a model tester.
- **Showed as** a second run of a finished job, if its first node was shut down within 0.3 s of the last exit.
- **Cause.** The next run looked only for an end, which comes 0.3 s after the exits.
- **Fix.** `pset status --is finished` tells from a saved log whether all tasks had exited with 0 before any signal, and the next run asks that. It also reads the entries whose commit a killed daemon had not recorded.
- **Cost.** Such a run reads up to five logs once more. Exits that no saved log has are still unseen.
- **Test.** `tests/cases/known/shutdown-after-the-finish-reruns-a-slurm-job`.
- **Left.** A job whose only node is set down and switched off after `pset_end` still runs again. Three attempts failed: to judge every run whose script had not come to its end, to leave a mark in the task's epilog, and to leave one at Slurm's SIGTERM.
  The node is gone before any log is saved or any mark is made. Only a mark at the provisional end itself would be early enough. But a preempted program that saves and calls `pset_end` would leave that mark too, and its chain would stop.
