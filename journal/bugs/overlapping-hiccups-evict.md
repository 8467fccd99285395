# Overlapping hiccups evicted live nodes in the simulator

| Seed | Cause | Wrong was | Fix |
| --- | --- | --- | --- |
| 42035480 | A node was cut off three times, and each of its rests fell into a cut of the coordinator's. The silences added up to the process timeout | The rule | A ride-through without a quorum voids the counts, as it already did across an election |
| 42045024 | After a flap a node could reach two peers, and the operator retired both. So it was cut off from the whole job for over 1 s | The check | Such a node is excused |
| 5245 of the hiccups, with "lose the carrier" | A relay stalled, so the verdict's Beat named every bystander late, and late ones did not probe | The rule | They do |
| None; found by reading | A successor could judge an inherited silence at its first Beat, which had called no bystander | The rule | Only a Beat that accuses the node can end its silence |
| 2948 of the hiccups, later | A witness could not reach the node after its own flap. The node was then cut off with the coordinator, and the successor counted from the last Beat, which the node had still answered | The rule | A Beat that does not name the node late is no beginning |

Seed 7004 of the hiccups was [fixed later](flap-under-loss-evicts.md).
