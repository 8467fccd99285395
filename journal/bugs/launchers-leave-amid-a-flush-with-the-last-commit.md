# Launchers left amid a flush, and took the last commit along

- **Found by** a model tester.
- **Showed.** All launchers got SIGTERM while an earlier commit was being flushed. Those whose
  shares were written left, and the next flush found no node with rank 0's files.
- **Cause.** `Service::need` counted only the files of the open flush's checkpoint. The simulation
  made up that function, so it never ran.
- **Fix.** A launcher stays while the log has a debt and it holds files of the open flush or of the
  last commit. That rule is now in the pure `Schedule`, which the simulation runs.
- **Test.** `tests/cases/keep/launchers-leave-amid-a-flush-with-the-last-commit`.
- **Cost.** A launcher that a spare has replaced also stays for the flush. It used to leave once the
  new world had met.
