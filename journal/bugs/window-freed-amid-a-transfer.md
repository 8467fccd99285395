# Survivors crashed after `MPI_Win_free` at a fault

- **Found by** a model tester, two or three times in 15 deaths.
- **How it showed.** A rank freed its window after an error, and got SIGSEGV in the rebuild.
- **Cause.** Open MPI ignores the failure of the barrier in that call, and unmaps memory that a peer's transfer has yet to reach.
- **Fix.** The library first runs a barrier of its own. If that fails, it keeps the window until a rebuild has succeeded, which [no transfer outlasts](old-put-lands-after-the-rebuild.md).
- **Cost.** A second barrier in each `MPI_Win_free`. After a fault, the window's memory and its attributes' callbacks wait for the rebuild.
- **Test.** `test_a_window_that_is_freed_amid_a_transfer_stays_until_the_rebuild`; the crash was seen on the old code.
