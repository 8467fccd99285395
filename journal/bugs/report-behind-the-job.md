# `pset report` called a broken job whole on a node that was catching up

- **Found by** a model tester of the operator's tools, behind a slow link.
- **Cause.** It took a daemon that was in touch for one that was up to date.
- **Fix.** It first asks that daemon for the latest view, and gives no verdict if that fails.
- **Test.** `test_a_node_that_cannot_learn_what_is_latest_gets_no_verdict`, seen to fail without the fix.
- **Cost.** One read, or up to 10 s on a node that lags.
