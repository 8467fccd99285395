# pset continued a rank that somebody had stopped during pset's own stop

- **Found by** reading.
- **Cause.** A second SIGSTOP shows only as a pending signal, and the guard left its own pending on every process.
- **Fix.** The guard signals each group once, and puts the fuse out without blowing it if two walks agree. A SIGSTOP that becomes pending on a process which had
  none is somebody else's.
- **Cost.** One more file read for each process in each sweep of a stop.
- **Test.** `test_a_stop_that_comes_during_psets_own_outlasts_it`.
- **Left.** It can't be told, and so is still undone, in about the first 0.1 s of pset's stop, after the fuse has blown, or if `/proc` hides a process.
  `test_a_stop_that_comes_while_the_fuse_holds_a_rank_outlasts_that` is expected to fail.
