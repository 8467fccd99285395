# U+009B reached the terminal

- **Found by** a model tester of storage.
- **Showed.** A contact with that one-character form of `ESC [` was printed as it was.
- **Cause.** Only ASCII controls were escaped.
- **Fix.** One function for commands and the daemon escapes all controls, and bytes that are not
  UTF-8. JSON output escapes them too, and the hint that names a job quotes it for a shell.
- **Test.** `Text.NoControlReachesATerminalInAnyForm`. The function is new, so only the tester's
  case was seen to fail.
- **Cost.** Latin-1 text is shown with escapes.
