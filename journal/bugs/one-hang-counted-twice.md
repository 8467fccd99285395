# One hang counted as two crashes

With the MPI library, a hang was logged twice within 2 ms, and a job with `--max-crashes 2` ended with 124. A launcher gets its answer and the world's state on separate connections,
so it can report the hang again before it sees it logged. The coordinator now refuses a second one for the same world. The test is `Hang.IsLoggedOnceThoughItIsReportedTwice`.
