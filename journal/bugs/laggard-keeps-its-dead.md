# A daemon that never caught up kept its dead, if its first snapshot came in time

- **Showed as** one failure of `test_a_dead_process_goes_though_its_emptied_daemon_never_catches_up` on a busy host. A stall of the coordinator for 0.9 s brought it back in 1 of 3 runs.
- **Cause.** A race. [An empty daemon with no program](dead-member-behind-a-filling-daemon.md) is silent, and its dead go after 6 to 8 s. Its first snapshot takes about as long.
  After that it answers beats, and reports a missing process only once a 'latest' has shown that there is no hold. A laggard never gets that answer.
- **Tried.** Such a daemon called itself ailing. The dead then stayed for 16 s and for over 23 s: the wait is tripled after an absence, and each late reply counts as well.
- **Fix.** After a second process timeout with no program connected, the daemon reports them as frozen. The coordinator ignores that during a hold.
  With the race forced, they went 11 to 13 s after the snapshot, in 4 of 4 runs.
- **Test.** `SlowLinks.AProcessThatNeverComesBackDoesNotWaitForTheRestOfTheLog`, seen to fail. The system test is unchanged.
- **Cost.** The log says "froze" of a process that may have crashed. A laggard that has missed a whole hold can report a stopped process sooner than a timeout after the release.
  A report that falls into such a hold is not repeated in that term.
