# One failed read left a log on its shelf for good

- **Found by** a model tester of the operator's tools, with random disk errors around an upgrade.
- **Showed as** a daemon that began empty beside its own sound log in `earlier/unknown`. With two of three, the job had "too many logs are lost".
- **Cause.** A failed read of a header passed for no header. So did one while a log was tagged or its owner looked up, and a failed listing passed for no shelves.
- **Fix.** Each is an error, and the daemon does not go on empty.
- **Test.** `UnmarkedLog.IsNotLeftOnItsShelfForAFailedRead`, seen to fail without the fix.
- **Not changed.** If the first block of a shelved log's archive can't be read, the log is nobody's, as when that block is damaged.
- **Cost.** A log in `earlier/unknown` that stays unreadable keeps a daemon without a log from starting, until it is moved away.
