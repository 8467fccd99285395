# A daemon could not start below a folder of mode 1733

- **Found by** a model tester of storage.
- **Showed.** It exited with "cannot sync: Permission denied".
- **Cause.** The parent was opened for reading, to sync the new name.
- **Fix.** Where it may not be read, `syncfs` is used on the new directory.
- **Test.** `DataDirectory.IsMadeInAFolderThatMayNotBeListed`, seen to fail without the fix.
- **Cost.** That first start waits for the whole file system.
