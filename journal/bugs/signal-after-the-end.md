# After the job's end, a launcher and the job had different statuses

| Bug | Fix | Test |
| --- | --- | --- |
| A launcher that awaited the status gave 143 at a signal, and the job 0 | It stays, like a daemon, until it is signalled again | `test_a_launcher_that_is_signalled_after_the_end_…` |
| A signal killed ranks that wrote results after `pset_end`, and the job got 0. Found by reading, beside the first | After the end nobody "leaves", so that is a loss with 128 + the signal | `test_a_signal_that_cuts_results_short_…` |
| A second `pset_end` gave `PSET_ENDED`, and a rank that then exited with 1 failed the job | It succeeds if the status is the same | `AnEndThatComesSecond…` |
