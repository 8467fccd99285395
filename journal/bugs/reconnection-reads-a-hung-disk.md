# A reconnection read the disk on the heartbeat's thread

- **Found by** a review.
- **Showed as** calls that outlasted their timeouts, and a process that never came back to its restarted daemon.
- **Cause.** The library's thread looked for the end's note and fastened the tether with the link's lock held.
- **Fix.** Those looks, and the connecting itself, run on threads that exist only meanwhile. A first attach, and the reading of the last entries after the end, still use that thread.
- **Cost.** Up to four more threads during a daemon's outage.
- **Test.** `test_a_hung_disk_holds_up_no_call_and_no_reconnection`.
