# A filter was killed once it had closed its input, and the job ended with 0

- **Found by** a model tester of the launcher's fixes, with no fault: `sort fifo > log &` and `> >(shuf > log)` lost some or all of their output.
- **Cause.** Each process was judged anew at every turn, by the pipes that it had open then.
- **Fix.** `Filters` remembers who has been seen to read, while the rank ran or since.
- **Test.** `test_a_filter_may_close_its_pipe_before_it_writes`, and the tester's script.
- **Left.** One that opens and closes its pipe between two looks, which are 10 to 500 ms apart, is spared only [for a moment](filter-killed-before-it-shows-its-pipe.md).
