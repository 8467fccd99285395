# Several commands ignored PSET_JOB_ID

- **Found by** a model tester.
- **Showed as** `recover`, `down`, `log` and their kin acting on or showing another run.
- **Cause.** Only `find_job` compared the id.
- **Fix.** They call `require_meant_run`.
- **Cost.** One more call to the daemon. A stale id must be unset.
- **Test.** `test_no_command_shows_or_recovers_another_run_than_its_id_names`.
