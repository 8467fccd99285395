# A meeting's call timed out without having arrived

- **Found by** a model tester of the clients.
- **Showed as** peers that waited for a member whose `pset_meet` had timed out, and as a meeting that took its second call's value.
- **Cause.** A process that is behind on the log, or has heard an alarm, puts its arrival off. The call's end forgot it.
- **Fix.** The client keeps such a call until it has arrived or its version is gone, and lets it go before later calls. Collecting a meeting drops it, or it would come to the next one.
- **Cost.** None.
- **Tests.** `Sequel.AMeetThatTimesOut*` and `Sequel.ARebuildThatIsCancelled*`; the planted bug `forget-owed-arrival`.
