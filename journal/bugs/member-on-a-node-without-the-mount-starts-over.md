# A member on a node without the mount started over

- **Found by** a model tester.
- **Showed.** A world of one node found a private folder in place of the shared one, started from the beginning, and got 0. If such a node had rank 0 of a larger world, the sound nodes were swapped.
- **Cause.** Nodes were compared only with their world's rank 0.
- **Fix.** Every launcher logs the mark that it finds in the folder. Rank 0's node must have the mark of [most launchers](../inherited-worlds.md#which-folder-is-the-jobs), or it is swapped.
- **Cost.** Each launcher runs the helper once at its start, and a world without a checkpoint waits for the vote.
- **Test.** `tests/cases/public/member-on-a-node-without-the-mount-starts-over`, also with `first`, and `FolderVotes.*` in `tests/unit/directory`.
