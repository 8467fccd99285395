# An election added up two stalls of one daemon

- **Found by** seed 890 of the hiccups. The rule was wrong, not the seed: that node's port never lied.
- **Cause.** A daemon froze for 3 s, ran for 0.66 s while the job had no coordinator, and froze again. The successor went on from the old count, which left room only for a brief outage.
- **Fix.** A count that is a ride-through old may have missed a whole rest, and is dropped.
- **Test.** `CountsThatMayHaveMissedARestLeaveRoomForAnotherLongStall`, seen to fail on 0.4.0.
- **Cost.** After so slow an election, a frozen daemon gets its process timeout anew.
