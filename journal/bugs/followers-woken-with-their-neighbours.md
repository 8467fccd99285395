# A follower was woken with its neighbours

- **Found by** [the record check](../record-check-0.7.md): 7 of 34 followers in an ensemble were woken for most of 30 changes of other sets.
- **Cause.** When over half of a node's processes had to be woken, the daemon rang for all, which is cheaper. Spares that wait in `pset_rebuild_any` are woken for every entry, so a pool of them made that usual.
- **Fix.** On a node with a follower, the daemon rings for all only when all are due.
- **Cost.** There it makes one system call for each process that it wakes. A node without followers is served as before.
- **Test.** `test_a_follower_sleeps_on_though_most_of_its_node_is_woken`.
