# A task's program got Slurm's signals twice

- **Found by** a model tester, in 5 of 6 cancelled jobs.
- **How it showed.** Handlers ran twice. A second SIGTERM killed a rank that was exiting with 75.
- **Cause.** Slurm signals every process of a step. Only the launcher asked a bystander before it passed a signal on.
- **Fix.** `Tasks` asks one too. At first it read the answers only after a signal of its own, so an old one swallowed that; another model tester found it.
- **Cost.** Three idle shells for each `pset task` or `pset run`. A signal to the supervisor alone comes up to 0.2 s later.
- **Test.** `test_a_signal_to_every_process_reaches_a_tasks_program_once`.
