# Standing offers hid a loss before `pset_end`

- **Found by** a model tester.
- **Showed as** status 0, though a member was killed and no survivor had heard of it.
- **Cause.** The offered meeting held at once, and counted as the survivors' having met again.
- **Fix.** A meeting mends a loss only for a caller that has been given its version. A caller outside the set need not have been, unless the meeting held in the repair's own entry.
- **Cost.** The directory keeps a small record of each such meeting, until a later one of that set holds by calls.
- **Tests.** `EndAfterALoss.IsCleanAfterAMeetingByOffersOnlyIfItsCallerHasSeenThat`.
