# Commands on a local cluster went by nodes that were left behind

- **Found by** a model tester of the operator's tools.
- **Showed.** With nodes 0 to 7 of 20 cut off, `pset run` ended a healthy job. With one daemon that had missed the end, `pset log` and `pset get` showed only its history.
- **Cause.** The search for a quorum stopped after the first eight daemons, and a daemon without one was still preferred to the other logs.
- **Fix.** The search is scattered over the list, and asks 32 that answer, which is a majority up to 63 nodes. Without a quorum the longest log is read.
- **Test.** The two `test_a_clusters_` tests of `test_missed_end.py`, seen to fail.
