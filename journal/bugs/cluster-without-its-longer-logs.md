# A local cluster without its longer logs passed for whole

- **Found by** a review, and then shown by a test.
- **Showed as** a verdict and status 0 from `pset report`, from the log of a node that had stopped early. The other nodes' logs had been deleted.
- **Cause.** The longest log in a local cluster's folder counted as the whole history, however few were left.
- **Fix.** Every log without an end or a daemon has a gap. To count the logs would not do: one may be cut or emptied, and nodes may have joined from other folders.
- **Cost.** A local cluster that was killed before its end gets a page but no verdict, and `pset report` exits with 1. A name that its logs lack gives 1, and not 2.
- **Test.** `test_a_local_cluster_without_its_longer_logs_does_not_pass_for_whole`.
