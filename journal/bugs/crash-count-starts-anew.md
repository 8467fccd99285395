# The count of crashes began anew on each spare

- **Found by** a model tester.
- **Showed as** 23 crashes in place of 5, for a world of one node with six spare nodes.
- **Cause.** Each launcher counts for itself, and the swap took out the only one that had counted.
- **Fix.** A swap's entry carries the crashes, and the next world's launchers go on from them.
- **Cost.** A few bytes in that entry.
- **Test.** `test_the_count_of_crashes_outlasts_the_swap_of_a_worlds_only_node`.
