# `pset recover` said that nothing had changed, and took effect later

- **Found by** a model tester of the operator's tools.
- **Showed as** exit status 3, and a forced recovery 10 s later, when a paused daemon woke.
- **Cause.** The operator's word had no end, and the command went by the last count of daemons, not by those who had answered it.
- **Fix.** The word lapses 5 s after it was last given. The count that the command sees includes all who have answered it, so it exits with 1 and says that it may yet work.
- **Test.** `Recover.TheWordLapses…` in `tests/unit/sim/election_test.cpp`, seen to fail without the fix.
- **Cost.** An election on very slow disks needs the command to keep running.
