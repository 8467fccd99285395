# A hold did not cover the wait for results

- **Found by.** A model tester.
- **Showed.** Under a hold, a node was cut off for 14 s after the end, and the job got 74.
- **Cause.** The coordinator's 10 s ignored the hold.
- **Fix.** They start at the release. `pset hold` and `pset release` now work until the status is final, so that the
  wait has a way out.
- **Cost.** A held job with a dead node has no status until the release.
- **Test.** `test_a_hold_covers_a_silent_nodes_results_until_its_release`.
