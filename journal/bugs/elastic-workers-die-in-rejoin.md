# An elastic worker died of an error in `rejoin`

- **Found by** a model fixer, from a tester's lead.
- **Cause.** The example called it in a handler, outside the one for the job's end, and did not try again without a quorum.
- **Fix.** It does both. Only a retired node's `Evicted` is left to end it.
- **Test.** `test_an_elastic_worker_that_cannot_rejoin_before_the_end_exits_quietly`, seen to fail without the fix.
- **Cost.** None.
