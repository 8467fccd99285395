# A rank crashed if it freed a window whose long read a fault had cut

- **Found by** a model tester, with a 48 MiB `MPI_Get` whose target was killed, frozen or cut off, or whose link broke.
- **How it showed.** The reader got SIGSEGV after `MPI_Win_free`, each time.
- **Cause.** At each poll Open MPI tries again to send the rest, through the window's channel, which it has freed.
- **Fix.** The channels of a damaged window are kept. The stand-in for their destruction is gone: Open MPI never called it.
- **Cost.** A small object for each transport of such a window.
- **Test.** `test_a_window_can_be_freed_after_a_death_has_cut_a_long_read`; the crash was seen without the fix.
