# MPI_Dist_graph_create printed a line for each remote pair of ranks

- **Cause.** With reordering allowed, Open MPI's `treematch` asks for every peer's `PMIX_NODEID`, and only local ranks have one.
- **Fix.** `topo = basic` is the default; the standard lets a library keep the order. An entry for every rank would cost each node
  memory in proportion to the world. Whoever selects `treematch` gets the lines again.
- **Test.** `test_a_graph_that_may_be_reordered_is_made_in_silence`.
