# `pset up` took the folder of a running cluster

- **Found by** a model tester of the operator's tools.
- **Showed.** After its daemons had been restarted by hand, their folders went to `previous/`.
- **Cause.** It went by `pid` files, which only `pset up` writes.
- **Fix.** It goes by the daemons' locks, and `pset down` finds their process ids through their
  sockets.
- **Test.** `test_folders.py::test_up_and_down_know_daemons_that_were_restarted_by_hand`, seen to
  fail without the fix.
- **Cost.** None.
