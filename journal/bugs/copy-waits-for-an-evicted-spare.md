# A copy waited 10 s for a spare that the log had evicted

- **Found by** two model testers.
- **Showed as** a sound member that stood still for 10 s, and a last checkpoint that missed the job's end.
- **Cause.** A deposit ended only at the link's own limit.
- **Fix.** A call to a spare ends when the log has evicted it. If there is another spare or the disk, it also ends after 3 s without a handshake.
- **Cost.** While a call lasts over 50 ms, the node reads the roster twice a second.
- **Tests.** `tests/cases/keep/silent-spare-costs-the-last-checkpoint`, `tests/cases/user/lost-spare-stops-a-sound-member-for-10-s`.
