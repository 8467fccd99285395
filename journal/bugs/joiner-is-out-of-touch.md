# A process on a new node was told OUT_OF_TOUCH just after its attach

- **Found by** the outside checker, once. A simulated loop of joins under 5% loss showed it often.
- **Cause.** A new daemon trusts no Beat until it has had an answer to 'latest'. The attach's entry could come before that answer.
- **Fix.** A daemon sends no attach until it has heard a majority in that way.
- **Cost.** The first attach after a daemon's join or restart waits for that one round trip.
- **Test.** `NewDaemons.AProcessIsInTouchAsSoonAsItHasAttached`, seen to fail without it.
