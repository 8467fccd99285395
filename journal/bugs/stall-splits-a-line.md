# A stall amid a flood of output split a line

- **Showed as** two lines that read `,2]` in `test_output_comes_in_whole_lines_and_input_goes_to_rank_0`, with the cores taken for up to 0.4 s at a time.
- **Cause.** A full terminal cuts a write anywhere. If the rest came over 0.2 s later, the launcher had passed on the start, as it does with a prompt.
- **Fix.** After a read of 1 KiB or more, an unfinished line waits for up to 3 s.
- **Test.** `test_a_stall_amid_a_flood_of_output_splits_no_line`, seen to fail.
- **Cost.** A prompt that follows such output at once shows that much later.
