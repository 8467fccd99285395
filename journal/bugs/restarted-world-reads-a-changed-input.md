# A restarted world read a changed input

- **Found by** a model tester.
- **How it showed.** The job had `< deck`, the file was rewritten, and a rank was killed. The next world read the new text, and the job gave 0.
- **Cause.** The file's size and digest were taken once, so the launcher compared the old mark with itself. Rank 0 got the file as it was now.
- **Fix.** A file of up to 1 MiB is copied at the start, and every world reads the copy. A longer one is hashed again if its time of change differs.
- **Cost.** Up to 1 MiB on each node. A program that rewrites its own deck must open it by name.
- **Test.** `test_no_world_reads_an_input_file_that_was_rewritten`.
