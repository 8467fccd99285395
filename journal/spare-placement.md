# Which spare takes a rank

Spares used to go in order of id. Three trials showed what that costs.

- Spares that start together attach in turns, so a lost node's four ranks went to four spare nodes. Its
  halos then crossed the network, and the loss of any of the four rolled the job back.
- A node whose spares attach, but crash when given work, has the lowest ids until all are used. One rank
  burnt four of them, reached five crashes, and stayed vacant beside eight healthy spares.
- A spare that was not of the job's `mpirun` took an MPI rank, and every rank stopped.

## Nodes

The places that were on one node are one order, and it gets the node with the fewest spares that has
enough. Best fit alone makes single deaths share a node that is already broken into. Large orders choose
first, or a death in the same epoch could spoil the last whole node.

| Option | Finding |
| --- | --- |
| Give a node's spares consecutive ids | Not built. It needs attaches to wait for each other, and one single death still shifts every later node across two. |
| Reserve whole nodes, and refuse them to single deaths | Not built. A vacancy beside a spare stops the job. |
| Best fit for each node's places (**kept**) | Four ranks go to one node, and three single deaths share one other. |

I expected this to be free, and it is not when ranks were dealt out to nodes in turn. Replacing all
40,000 of such a job made entries of 406 and 388 KB, against under 256 KiB, because every place needs
its own pair in `enlisted`. My first answer was to fill in order when no member survives. It failed: the
spares come in two batches, and the second finds the first at work. So the bound is on the cause, the
number of places: above 8,192 they are filled in order. For ranks placed in blocks that is still node
for node.

## Broken nodes

A process that fails on a node within ten minutes of an enlistment there makes the node the last choice.
By itself that took the trial from a vacant rank to one spare burnt. Doubting a node after any crash was
simpler, but it would send a rank away from the spare on its own node. Doubted nodes take turns, oldest
failure first, since a healthy node can be doubted by chance.

That is not enough if the healthy node joins after the fifth crash. So the brake now counts nodes as well:
past five crashes a rank takes only a node that is new to it, and five nodes stop it. Counting only nodes
would let a faulty program burn every spare of a job with four nodes. With both, it burns eight at most in
ten minutes.

## Families

| Option | Finding |
| --- | --- |
| Make `same_launch` the default | It makes late spares useless to programs that can use them. |
| Prefer the same launch | The foreign spare still goes in once the own ones are used, and a second `mpirun` is launch 0 too unless it is told otherwise. |
| Processes name their family when they attach (**kept**) | Needs nothing of the user. |

A strict family would have broken a procedure that works: a second `mpirun` takes over after the first has
died. So the ranks of a family with no process left go to any other family but 0.

A drain is refused by rehearsing this same repair on a draft. Comparing counts would be wrong with
overlapping sets, launches, and spares on the drained nodes themselves.
