# A helper on a hung mount got sound ranks swapped

- **Found by** a model tester. `ls /other &` restarted the world, or made the launcher leave after `--stall`.
- **Cause.** Any process below the launcher counted as a hung start.
- **Fix.** Each of a rank's processes must be in such a lookup, or wait for a child or a pipe, and none may have woken between two looks.
- **Cost.** A hung start beside a sound helper is noticed [only by its peers' wait](hung-start-beside-a-helper.md). `/proc` does not tell which child a shell waits for.
- **Test.** `test_a_helper_on_a_hung_mount_is_no_hung_start`.
