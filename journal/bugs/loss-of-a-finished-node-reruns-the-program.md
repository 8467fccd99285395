# The loss of a finished node reran the program

- **Found by** a review, and shown by a model tester.
- **Showed.** It did so for rank 0's node under `--progress-limit`, and for any node of a set that shrinks.
- **Cause.** Only rank 0's launcher could declare a hang, so it never called itself dispensable. A version was harmless only if it had the old size.
- **Fix.** Once a world has lost a finished node, any of its launchers may declare a hang, and all look at `--progress-file`. The first fix forgot that file, which a model tester found. A version that lacks only finished nodes' ranks is harmless too.
- **Cost.** After such a shrinking, `pset signal` can reach only the whole world. A node that is lost before its finish is logged, about 0.2 s, still restarts the world.
- **Test.** `tests/cases/known/loss-of-a-finished-node-reruns-the-program`, also with `shrink`, and `tests/cases/worlds/progress-file-goes-unwatched-once-rank-0s-node-is-lost`.
