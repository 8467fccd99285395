# pset wait said that daemons of another release had gone

- **Found by** a model tester.
- **Showed.** After an upgrade under a running job, it said that the job may have ended.
- **Cause.** The daemon's refusal passed for no answer.
- **Fix.** `pset wait` and `pset log` give the refusal.
- **Test.** `test_commands_name_a_daemon_of_another_release`.
- **Cost.** None.
