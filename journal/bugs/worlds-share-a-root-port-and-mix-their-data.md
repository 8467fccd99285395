# Two worlds shared a root port

- **Found by** a review, and shown by a model tester.
- **Showed.** Two worlds on one node drew the same `PSET_ROOT_PORT`, took each other's results, and got 0.
- **Cause.** The port was a hash of the attempt's stamp.
- **Fix.** The planner chooses it in the meeting's entry, apart from the ports of the node's other worlds. [The options](../planner-ends-worlds.md#root-ports) are on record.
- **Cost.** About 4 bytes in each such entry. Two jobs on one node can still draw one port.
- **Test.** `tests/cases/known/worlds-share-a-root-port-and-mix-their-data`, and `RootPorts.DifferAmongTheWorldsOfANode`.
