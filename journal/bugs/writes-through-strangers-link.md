# A daemon wrote through a stranger's link

- **Found by** a model tester of storage.
- **Showed.** Its directory was removed, and made anew by another user with a link named `ended`. At
  the end a private file was overwritten.
- **Cause.** Notes and `tethers` were opened by name, following links.
- **Fix.** They are opened from a descriptor of a folder that has been checked, with `O_NOFOLLOW`.
  Drafts are made with `O_EXCL`.
  A first version also gave `O_NONBLOCK`, with which a leased `tethers` failed to open and did not
  wait. `Deaths.TethersThatHangStopNeitherAttachesNorDeaths` caught that, but only after the merge.
- **Test.**
  `test_folders.py::test_a_daemon_writes_nothing_in_a_strangers_folder_that_has_replaced_its_own`,
  seen to fail without the fix.
- **Cost.** None.
