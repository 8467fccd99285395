# An unreadable sector was never mended, and the daemon spun

- **Found by** a model tester of storage.
- **Showed.** With EIO at one place of the archive, a look-up timed out for ever, with no message.
- **Cause.** A read stops short before a bad page, which passed for success. Failed reads were
  forgotten at the next write, and the scrub ignored them.
- **Fix.** A range is read to its end. While it fails the daemon has no vote, and says why. After 20
  tries, each just after a write that worked, it counts as damage. A disk that fails as a whole thus
  costs no log.
- **Test.** `BadDisk.APartThatCannotBeReadIsLostOnlyIfThatLastsWhileWritesWork`, seen to fail
  without the fix.
- **Cost.** One failed read costs the vote for half a second.
