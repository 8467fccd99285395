# Newcomers took the places that a restarted daemon kept for its members

- **Found by** a model tester.
- **Showed as** five of eight live members evicted, near the daemon's `ulimit -n`.
- **Cause.** The daemon counted each newcomer twice among those who had come back.
- **Fix.** It asks the desk how many live processes are unclaimed.
- **Cost.** Near the limit, each new connection walks the node's processes.
- **Tests.** `test_newcomers_leave_room_for_those_who_have_yet_to_come_back`.
