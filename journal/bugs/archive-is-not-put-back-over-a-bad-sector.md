# A removed archive was not put back if it had a bad sector

- **Found by** a model reading the code, and then shown in a unit test.
- **Showed as** a daemon without a vote until it restarted, and then without its log. No commit was lost by this alone.
- **Cause.** The copy read the whole file, also the blocks that patches had replaced, or were about to.
- **Fix.** Within those blocks it passes over the pages that it can't read.
- **A failed attempt** left the blocks out whole. The daemon knows its archive by the last bytes, so with a damaged last block it took the copy for overwritten, and gave up its log.
- **Tests.** `BadSector.*`, of which the case after the patch was seen to fail without the fix. `BadDisk.WhatCanBeReadOfDamagedBlocksIsPutBack` was seen to fail with that attempt.
- **Not changed.** The copy still fails at a sector that has not been given up yet. That error may pass, and the copy would destroy the only file that has those bytes.
- **Cost.** None.
