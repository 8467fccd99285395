# After the other daemons had restarted, a firewall passed for their end

- **Found by** a model tester of the launcher's fixes: a rolling restart, then SIGTERM and a firewall that resets calls, all within 4 s. Old ranks used their grace beside the next world.
- **Cause.** A witness whose connection had closed counted as gone, though its daemon was back, and was called again only every 4 s.
- **Fix.** It is called again whenever the node hears from a majority. Such a call can only show that a daemon is hidden, so it costs a job that is shut down no grace.
- **Test.** `test_worlds_do_not_overlap_if_the_other_daemons_have_just_restarted`, seen to fail without the fix, and the tester's script.
- **No fix** for a firewall that comes up while those daemons are down: no packet then tells it from daemons that stay down. The manual says so.
