# Commands trusted a folder that another user had made

- **Found by** a model tester of storage.
- **Showed.** `pset run` wrote through a planted link, and `pset wait` gave 0 from a planted log.
- **Cause.** Only `psetd` asked whose folder it was.
- **Fix.** `up`, `run`, `down`, `wait` and whatever takes part in a job ask too, and a stranger's
  link in a shared folder is refused. Reading a colleague's log still works.
- **Test.** `test_folders.py::test_commands_neither_trust_nor_write_a_strangers_folder`, seen to
  fail without the fix.
- **Cost.** `pset wait` no longer works on another user's folder, even for root.
