# A killed rank's open line ran into its successor's first

- **Found by** a model tester.
- **How it showed.** `energy 1` and `20 steps` came out as `0: energy 120 steps`.
- **Cause.** A slot kept its terminal across worlds.
- **Fix.** While any line is open, new ranks get new terminals, and an old one's open line is ended. If the output's reader is behind, the launcher may not know of that line yet.
- **Cost.** None.
- **Test.** `test_a_killed_ranks_open_line_does_not_run_into_its_successors`.
