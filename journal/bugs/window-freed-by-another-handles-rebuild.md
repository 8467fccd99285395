# Another handle's rebuild freed a window that a transfer could still reach

- **Found by** a review of [the fix that keeps such windows](window-freed-amid-a-transfer.md).
- **How it showed.** In the test, the window was freed while its origin had yet to come to a rebuild. The crash itself was not played.
- **Cause.** Any rebuild retired every revoked window, though only its own set's members had ended their transfers.
- **Fix.** A rebuild retires only the windows of its own handle, and of closed ones on the same set.
- **Cost.** If a handle is closed, and its set is never rebuilt, its revoked windows keep their memory.
- **Test.** `test_a_freed_window_outlasts_the_rebuild_of_another_handle`; its play failed on the old code.
