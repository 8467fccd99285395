# A replayed notice of a flap delayed a dead node's verdict by 15 s

- **Found by** a model tester.
- **Cause.** A notice had a tag, but nothing that made it good only once.
- **Fix.** Each has its sender's run and a rising serial, and a daemon takes no serial twice. A summons's nonce would not do, since one broadcast serves all witnesses.
- **What is left.** A kernel's answer to a probe has no tag, and can't have one, since it must come while the daemon is paused.
- **Test.** `tests/cases/known/replayed-flap-notice-delays-a-verdict`.
