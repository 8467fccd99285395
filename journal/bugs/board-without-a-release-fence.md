# The board and the member table lacked a release fence

- **Found by** a model reviewer, by reading. It can't show on x86, and no other machine was at hand, so it has no test.
- **Cause.** The writer relied on a read-modify-write to keep later plain stores behind it. ARM and POWER need not, so a reader that was
  being lapped could take torn news for whole.
- **Fix.** A release fence after each reservation, which pairs with the readers' acquire fence. It is no instruction on x86.
