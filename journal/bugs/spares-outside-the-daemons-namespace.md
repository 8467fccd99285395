# Spares with one label were tied to no task

- **Found by** a model's review, and then staged in a test.
- **Showed as** a wrong status either way, for tasks outside their daemon's pid namespace.
- **Cause.** The daemon saw no process id, and the label fitted several tasks.
- **Fix.** libpset tells its supervisor of each id that it gets, and the supervisor claims it.
- **Cost.** One datagram for each attach of a task, and one report by `pset task`.
- **Test.** `test_spares_with_one_label_outside_their_daemons_pid_namespace_count`.
