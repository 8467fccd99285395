# A world within one rack kept both copies there

- **Found by** a model tester.
- **Showed as** the loss of every such member's checkpoint with its rack.
- **Cause.** A world of several nodes chose its buddies only among those nodes.
- **Fix.** It copies to launchers in other racks, if those are a third of the job or more. Its own buddies remain as the second choice. See [the design](../second-copies.md).
- **Cost.** Such a world's copies cross between racks, and a restart asks the launchers outside it for the files of a lost node.
- **Tests.** `tests/cases/scale/members-keep-both-copies-in-one-rack`.
