# `pset watch` lost a final 0, and could wait for ever

- **Found by** a model tester, and the review of [the commands' waits](../waits-of-the-commands.md).
- **Showed as** a failure after a hold-up in which the folder was removed. Without its daemon, or the others, it never returned.
- **Cause.** Only the daemon or its folder told that 0 was final, and the wait for news had no limit.
- **Fix.** The daemon posts the final status in the shared memory, which outlasts both. `--patience` limits the rest.
- **Cost.** A status call twice a second while nothing changes.
- **Test.** `test_a_held_up_watch_tells_a_final_status_after_the_folder_has_gone`, `test_a_watch_ends_when_the_daemons_that_it_needs_have_gone`.
