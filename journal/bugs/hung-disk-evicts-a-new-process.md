# A hung disk evicted a process that had just attached

- **Found by** a model tester.
- **Showed as** a live process evicted as frozen, and calls that outlasted their timeouts.
- **Cause.** For its first 5 s, the thread that shows a process's life also looked for a second job's mark in the directory.
  A process that slept through those seconds took a mark from after the job's end for that, and got `BAD_ARGUMENT` in place of `ENDED`.
- **Fix.** The daemon looks, on the thread that keeps the tethers. The process reads the mark only once the board says that there is one.
- **Left.** A reconnection still goes through the directory.
- **Cost.** A mark is noticed up to a second later.
- **Tests.** `test_a_new_process_does_not_read_the_directory_unasked`.
