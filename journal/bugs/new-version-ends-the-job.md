# A new version with the same members ended the job

- **Found by** a model tester of the launcher: after a publish, and after a repair that was foretold and never logged.
- **Cause.** Launchers killed their ranks for the new version. A rank on a node that heard last aborted, and with the same
  members that was the program's failure.
- **Fix.** A launcher tells whether the version is a mere renewal, which is what a failure brings. If it is a publish or a
  repair, even a foretold one, that comes before every failure. No clock takes part.
- **Test.** `test_a_publish_of_the_same_members_is_not_the_programs_failure`. It fails on the programs of 0.3.0. The foretold
  repair has only the unit test `AVersionThatNoLauncherAskedForExplainsAnAbort`, and the tester's script.
- **Wrong turns.** Ordering the two by time was not built: a few milliseconds of skew would restart a failing program.
