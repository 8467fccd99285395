# The test of a rank's held start failed, though no promise was broken

- **Cause.** The test holds `exec` up with a lease on the program's file, and then replaces the file. It waited only until node 2 had forked. A node that came later got the new file,
  and ran its ranks while their world was still current.
- **Shown** by delaying node 1's fork by 0.7 s with `strace`: only that sound node's rank 2 ran, and the old test failed. The new one passed.
- **Fix.** It waits until `/proc/locks` shows a rank of each node inside `exec`. Its assertion is unchanged.
