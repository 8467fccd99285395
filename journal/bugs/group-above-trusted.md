# Anyone in the group of a folder above could swap a daemon's directory

- **Found by** the models that wrote the code, who listed it as a limit.
- **Showed.** By reading: below a project folder of mode 2775, a colleague could rename the
  directory and take its name.
- **Cause.** Only folders that all users can write to were refused.
- **Fix.** A group counts too, unless it is root's or the user's private one, or the folder is
  sticky. The owner of a folder above is still trusted.
- **Test.** `DataDirectory.IsRefusedIfOthersInAGroupCanReplaceIt`. It replaces a test that required
  the opposite.
- **Cost.** `--dir` below such a folder is refused, until it is moved or the folder is made sticky.
