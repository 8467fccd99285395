# A killed program ends the job if it is reaped before its launcher hears of it

- **Found by** a test, once, in CI: `test_a_job_ends_as_it_was_staged[static-first-raise=9-before-init]`.
- **Showed as** status 1 and "exited without calling MPI_Init", where the crash should have restarted the world.
- **Cause.** Behind a static wrapper only a pidfd tells of a kill. The launcher opened one on reading the program's first report, and by then the wrapper could have reaped it.
- **Fix.** The kernel sends the pidfd with the report (`SO_PASSPIDFD`). On Linux 6.15 and 6.16 it has none for a sender that is gone, so the end stays unknown there, which never gives 0.
- **Elsewhere.** A daemon opens its pidfd while the process waits for its attach, and a PMI client waits for its answer.
- **Test.** `test_a_kill_is_seen_though_the_program_is_reaped_before_its_launcher_hears_of_it` stops the launcher across the program's life.
- **Cost.** One descriptor is made and closed for each report.
