# The planted bug `recover-without-named` was no longer caught

- **Found by** CI: none of 20,000 seeds failed with it.
- **Cause.** Since [daemons pull a better log before they are vouched for](recovery-passes-over-a-better-log.md), the rule that the bug
  removes matters only while that pull can't finish. Seeds with all kinds of fault seldom draw that: it was last caught by seed 4,760.
- **Fix.** A patch can name the faults to draw. With a narrow commit, a recovery and narrow paths, 4 of 3,000 seeds catch it. At 5 and 7 nodes
  23 of 6,000 do, and none of those fails without the bug. The patch and what it expects are unchanged.
- **Tests.** `tests/planted/run`, and `Quorum.ARecoveryNeedsAllWhoAnsweredTheOperator`, since the rule had no unit test.
- **Wrong guesses.** With slow, hung or full disks, cuts, pauses or a rate in place of the narrow path, none of 1,500 seeds caught it.
- **Also.** The script reversed each patch, which put a deleted line back in the wrong place once lines had moved. It now restores the file.
