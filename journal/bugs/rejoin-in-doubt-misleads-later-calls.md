# A rejoin that timed out misled the next rejoin or leave

- **Found by** a model tester of the clients.
- **Showed as** a `pset_rejoin` that said OK and did nothing, long after an earlier one had timed out; and as a process that came back after `pset_leave` had said OK.
- **Cause.** Only a rejoin's own OK used up its outcome, and a leave never looked at a rejoin in doubt.
- **Fix.** The outcome is used up when the program acts under the new id, or is given a set that holds it. A leave sees the rejoin through, and then leaves under the new id.
- **Not done.** `pset_id` and other reads don't use it up. A loop that polls the rejoin and reads in between would never end.
- **Cost.** None.
- **Tests.** `Sequel.ARejoinIsANewOne*` and `Sequel.*OutlastsARejoinInDoubt`.
