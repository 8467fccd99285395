# A removed archive was not put back if it had a bad sector

- **Found by** a model reading the code, and then shown in a unit test.
- **Showed as** a daemon without a vote until it restarted, and then without its log. No commit was lost by this alone.
- **Cause.** The copy read the whole file, also the blocks that patches had replaced, or were about to.
- **Fix.** It leaves those out.
- **Tests.** `BadSector.*`. The case after the patch was seen to fail without the fix.
- **Not changed.** The copy still fails at a sector that has not been given up yet. That error may pass, and the copy would destroy the only file that has those bytes.
- **Cost.** None.
