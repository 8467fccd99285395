# A rejoined process was told of its former id's eviction

- **Found by** a review.
- **Showed as** `PSET_EVICTED` from a commit while another thread's equal, unsent one was still open; and from a repeated `pset_end`.
- **Cause.** Both took up a request of the former id.
- **Fix.** An unsent request is shared only within one id. A commit or end that fails under a former id is made afresh.
- **Cost.** None.
- **Test.** `Sequel.AnotherThreadsUnsentCommitDoesNotOutliveARejoin`, `ARepeatedEndIsNotToldOfAFormerIdsEviction`.
