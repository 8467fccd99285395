# A rank that moved its files out of `last` took a copy

- **Found by.** A model tester.
- **Showed.** After one lost node and one crash, no rank got the committed checkpoint.
- **Cause.** `last` was a symbolic link to the node's own copy, and ranks started before the second was made.
- **Fix.** `last` is a folder of hard links, which may be moved, also into `next`. A node's ranks start once it has tried to make their second copy,
  so a write into a file does not strike the only one.
- **Cost.** A restart takes one copy of a node's files longer. A private copy for `last` was rejected: a spare with just enough room could not
  restore.
- **Test.** `test_ranks_may_move_their_files_out_of_last_and_seal_them_again`.
