# A thread that could not start left all signals blocked

- **Found by** a model's review of the measuring of slow nodes, which does without its threads if it can't have them.
- **Cause.** The caller blocks all signals while it starts a thread, and the exception skipped the restoring of its mask. The launcher would then ignore SIGQUIT, for example.
- **Fix.** The mask is restored on every way out.
- **Test.** `BackgroundCall.AThreadThatCannotStartLeavesNoSignalBlocked`.
