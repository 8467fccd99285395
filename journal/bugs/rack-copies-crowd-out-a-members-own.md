# Copies from another rack crowded out a member's own

- **Found by** a model tester, in the first fix for worlds that lie in one rack.
- **Showed as** every checkpoint of a member dropped, with the manual's four shares of `/dev/shm` and no fault.
- **Cause.** A node took another rack's copy if that left room for its ranks. It kept none for the guests of its own worlds, which have nowhere else to go.
- **Fix.** A copy whose world has buddies of its own is taken only beyond the node's four shares. Reserving only for worlds that span racks was rejected on paper, since with racks of 4 and 2 nodes a world could then find its own buddies full.
- **Cost.** With only four shares and no idle nodes, such a world keeps both copies in its rack, as in 0.7.0. It takes six.
- **Tests.** `tests/cases/keep/rack-copies-crowd-out-a-members-own`.
