# Local processes used up a daemon's descriptors

- **Found by** a model tester of liveness.
- **Showed as** no election after the coordinator's death, and the eviction of a paused node, when more processes came than the daemons' limits of open files allowed.
- **Cause.** Nothing was kept for links and probes, and a probe that could not be sent counted as unanswered.
- **Fix.** A daemon keeps a reserve, turns newcomers away with `PSET_SYSTEM_ERROR`, and logs it. An unsent probe ends its watch without a word.
- **Two bugs in the first fix,** found by another model tester. A full node refused `pset status`, and after a restart newcomers took the places of members, which were evicted.
  So `Places` tells members from observers, and counts the live processes that have yet to come back.
- **Tests.** `tests/system/test_shortage.py`, seen to fail on the last release, and `tests/unit/daemon/places_test.cpp`. One of the former restarts a full daemon under newcomers. No test covers the unsent probe.
- **Cost.** A limit of 1,024 serves 240 OS processes, where about 330 fitted.
