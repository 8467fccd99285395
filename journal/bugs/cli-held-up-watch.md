# A held-up pset watch failed after a final end

- **Found by** a model tester.
- **Showed.** With the folder removed meanwhile, it said that the daemon went before it had a status.
- **Cause.** It took every end for provisional, and asked the daemon again.
- **Fix.** Only an end with 0 can be provisional, so any other is printed at once. For 0 the bug is open: processes are not told whether that is final.
- **Test.** `test_a_held_up_watch_tells_a_final_status_after_the_folder_has_gone`.
- **Cost.** None.
- **Closed** for 0 too: see [watch-needs-the-folder.md](watch-needs-the-folder.md).
