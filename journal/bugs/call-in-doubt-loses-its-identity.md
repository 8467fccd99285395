# A call in doubt had no identity of its own

- **Found by** model testers of the library and of the clients' record.
- **Showed as** `SUPERSEDED` for a commit that had taken effect, once another commit came between it and its repeat; as `pset_end(3)` ending
  the job with an earlier call's 0; as an evicted process's change applied at its second repeat after a rejoin; and as `BAD_ARGUMENT` for a
  change that had committed before a detach.
- **Cause.** An attachment had one slot for commits and one for ends, a failure reset a request's author, and the detachment was looked at before the request.
- **Fix.** Commits and ends are kept by their arguments until their outcome has been given. The author is fixed at the first call. A request that may
  have left the node gives its outcome or `UNKNOWN`, after a detach or a retirement too.
- **Tests.** `ClientInDoubt.*` in `tests/unit/client`.
- **Wrong at first.** Only 4,096 commits in doubt were kept, so the repeat of an older one could still be `SUPERSEDED` after it had taken effect. Now only those are forgotten that never can.
  A model tester of the core showed that on a retired node a repeat gave `UNKNOWN` for ever. It gives `EVICTED` if the log has put its author out, and otherwise `UNKNOWN` only once.
- **Cost.** 16 bytes for each commit that took effect and was never asked about again.
