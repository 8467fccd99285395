# The meeting limit excused the hung, and evicted the healthy

- **Found by** a model tester who played a user.
- **Showed as** a hung member that blocked its job for ever, because it had an offer or a timed-out arrival on a set with a vacancy; and as a member that was evicted 0.85 s
  after another meeting had let it go, with a limit of 6 s.
- **Cause.** Any arrival was an excuse, and a meeting's clock was wound when it ran out, not when the excuse ended.
- **Fix.** Each member has the whole limit from when a meeting lets it go. The library names, again and again, those with an open arrival who have been in no meeting's call for the limit.
  The opposite word, "still waiting", was rejected: its loss would evict somebody, while the loss of this one only delays.
- **Tests.** `BesideAVacancy.*` in `tests/unit/sim`, and `MeetingLimit.GivesTheWholeLimitToOneWhomAnotherMeetingHasLetGo`.
- **Cost.** Only with a `meeting_limit`: such a process sends eight messages in each limit. Not measured.
