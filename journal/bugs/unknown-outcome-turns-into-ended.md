# A repeat said `ENDED` of a call that had taken effect

- **Found by** a model tester.
- **Showed as** `UNKNOWN` and then `ENDED` for a sleeper's meeting that had held; `UNREACHABLE` once the next job had the directory; and no answer if that job had not begun.
- **Cause.** `UNKNOWN` was said only once, so that loops end. Another job's daemon put no meeting in doubt, and one without a log says nothing.
- **Fix.** Every repeat says `UNKNOWN`, but for `pset_rebuild`. A process that has had no welcome for 5 s looks whose directory it is.
- **Cost.** A loop that repeats a publish, commit or meet for as long as it is `UNKNOWN` must ask `pset_latest` whether the job is over.
- **Tests.** `ClientInDoubt.AFateThatIsOutOfReachStaysUnknown`, `Sequel.AMeetingStaysUnknown*`, `test_a_sleepers_meeting_is_unknown_once_another_jobs_daemon_has_the_directory`.
