# Another user could keep a daemon out of a readable folder

- **Found by** a model tester of storage.
- **Showed.** `flock` on a folder of mode 0755 made a restart exit with "another daemon is running".
- **Cause.** Whoever can open a directory can lock it.
- **Fix.** The daemon closes its directory to others. One who had it open before the first start can
  still lock it.
- **Test.** `DataDirectory.IsRefusedAndLeftEmptyIfOthersCanWriteToIt`, seen to fail without the fix.
- **Cost.** Colleagues can no longer list such a folder.
