# A launcher could not start on a full disk, or go on after its disk had failed

- **Found by** a model tester.
- **Showed as** no world, with a launcher that had exited with 2 or waited in silence.
- **Cause.** It read the layout from the file `log`, and each new connection read `_pset.job`.
- **Fix.** [The daemon gives the entries](full-disk-fails-a-good-job.md), and the note too when its file can't be read.
- **Cost.** None on a sound disk.
- **Test.** `test_a_launcher_runs_its_ranks_on_a_disk_that_was_full_from_the_start`, `test_the_daemon_names_its_job_when_its_note_cannot_be_read`.
