# One node's full disk stopped the job's meetings

- **Found by** three model testers: of the client library, of storage, and the checker of clients' records.
- **Showed as** a meeting that never held, and an evicted process that was never told, when a node with a full disk fell behind a compaction.
- **Cause.** The daemon took a snapshot and looked healthy. Its processes catch up entry by entry, and those before the snapshot
  could be read only from this node's disk, which could not take them.
- **Fix.** While a daemon has no vote, `Log::recall_or_borrow` gets that history from peers into memory (`Loans`). A plain cache of the last used
  stretches would not do: the reader of an old version starts afresh at each try, so what it has read must stay until it is done.
- **Tests.** `Snapshots.AFullDiskThatMissesOne…` in `tests/unit/sim`, seen to fail without the fix, and `tests/unit/agreement/loans_test.cpp`.
- **Cost.** About 8 MiB of memory on such a node, and a round trip for each stretch. A pull has one more field.
