# A launcher whose output file hung stayed for ever

- **Found by** a review.
- **Cause.** Nothing timed the output thread's write. Ranks then blocked in theirs, or the launcher waited for that thread at the end.
- **Fix.** After `--stall` in one write to a regular file, the node asks for a spare, and the log says why. At its end the launcher gives the output up. The job then gets 74. It does not leave
  without a spare, since all nodes may be waiting for one file server.
- **Cost.** A file server that is away for over `--stall` costs swaps, if there are spares.
- **Test.** `test_a_launcher_gives_up_on_an_output_file_that_hangs`.
