# Two long stalls were counted as one

**Cause.** A new coordinator went on from its predecessor's count of a node's silence, though that was old enough to have missed a rest between two stalls.

**Fix.** Counts as old as the ride-through are dropped.

**Test.** `SilenceTest.CountsThatMayHaveMissedARestLeaveRoomForAnotherLongStall`.
