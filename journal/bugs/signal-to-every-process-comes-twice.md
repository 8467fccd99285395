# A signal that went to every process of a step reached ranks twice

- **Found by** a test under Slurm.
- **Cause.** The launcher passed on its own copy, and could not know of the others.
- **Fix.** An idle shell beside the ranks reports the signals that it gets. If it had the signal too, ranks that were ready for it are not sent another. The
  warden was rejected for that role: `pkill pset` reaches it and no rank, and the warning would be lost.
- **Cost.** One `sh` for each launcher. A signal to the launcher alone reaches the ranks about 0.1 s later.
- **Test.** `test_a_signal_to_many_processes_reaches_a_rank_once`.
- **Left.** A sender that takes over 0.1 s from the launcher to that shell still makes two. So does a warning while pset has stopped the ranks.
- **Found in the fix** by a model tester: `pkill -P` of the launcher reached the shell and no rank, and the signal was lost. The shell is now as deep as the
  ranks, which takes three processes (`test_a_signal_to_the_launcher_and_its_children_is_passed_on`).
- **Open** for the slow sender: `test_a_signal_that_comes_slowly_to_every_process_reaches_a_rank_once` is expected to fail. Until the others get the signal, that run looks like one in which only the launcher does.
