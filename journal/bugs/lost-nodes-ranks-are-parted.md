# A lost node's ranks were parted

- **Found by:** A model tester who played a newcomer.
- **Showed:** With ranks of a plain and of a `same_launch` set, they went to two nodes, though one had room.
- **Cause:** Places were grouped by need as well as by node.
- **Fix:** The first group picks a node that could take all. Placing them all at once was simpler, but a lax group could then use up the only spares that another node's strict one can take.
- **Test:** `NodeWithRanksOfTwoNeeds.MovesWhole`.
- **Cost:** A pass over the spare nodes for each such node. Not measured.
