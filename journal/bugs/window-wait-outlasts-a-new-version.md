# A new version without a death did not end a wait on a window

- **Found by** a review.
- **How it showed.** A rank went to its rebuild with a lock held. One that waited for the lock killed itself after 15 s.
- **Cause.** Calls on a window failed only once some rank had died.
- **Fix.** The revocation is enough. So no transfer can begin on an old window after the rebuild, either.
- **Cost.** A planned move now fails calls on windows, so it too needs `MPI_ERRORS_RETURN` on them.
- **Test.** `test_a_new_version_interrupts_a_wait_for_a_windows_epoch`; its case `lock_shared` was seen to fail on the old code.
