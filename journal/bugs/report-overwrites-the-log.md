# `pset report --output DIR/log` overwrote the live log

- **Found by** a model tester.
- **Showed as** a page in place of the log, and status 0. The key, the archive and the notes could go the same way.
- **Cause.** The file was opened with no look at what it is.
- **Fix.** The command refuses the names that pset uses in a daemon's or a local cluster's directory, or beside a copy of a log, and any other path to this job's logs, archives or key.
  No other option names a file to overwrite: `--key` is made only if it is missing, `--dir` refuses files that are in its way, and the rest are only read.
- **Cost.** None.
- **Tests.** `test_the_page_takes_the_place_of_none_of_the_jobs_files`, `test_the_page_does_not_take_the_place_of_the_key`.
