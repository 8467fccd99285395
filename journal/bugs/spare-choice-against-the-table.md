# A node's only rank went to the wrong spare

- **Found by:** A model tester who played a newcomer.
- **Showed:** After a crash it passed over the spare on its own node, and after the node's loss over an idle node.
- **Cause:** A node without members counted as lost, and a single rank never wanted an idle node.
- **Fix:** A node is lost when it has no process left, or is barred.
- **Test:** `NodeWithOneMember.KeepsItsRankAfterACrashAndHandsItToAnIdleNodeWhenLost`.
- **Cost:** None.
