# The job's end and a retirement were a timer

- **Found by** model testers of the library, agreement, the clients' record, the launcher and the operator's tools.
- **Showed as** a node that was away for 3 s at the end and waited for ever; as a meeting that held for one member while another got `ENDED`, `EVICTED` or
  `UNREACHABLE`; and as `ENDED` without the job's status, on which a late launcher exited with 1.
- **Cause.** Daemons exited 1.5 s after the end, whoever had not heard. The Farewell overtook entries that a process had yet to fetch, and a newcomer's first view does not show an end.
- **Fix.** The coordinator's beats say when every seat has the end, and daemons stay until then, and until their processes have closed, for 15 s at most. A Farewell names the
  entry that it follows. A newcomer is sent away with the status, and the board has it for one that wakes when its daemon has gone. A meeting whose outcome is out of reach gives `UNKNOWN`.
- **What can't be fixed.** A node that is back later finds only ports that refuse, as after a crash of all daemons. `pset wait` and the launcher then give up with a reason, and ask for no requeue.
  A daemon that is back with an empty directory is byte for byte one of the next run, so it stays, and a `pset wait` that starts beside it waits for that run.
- **Fixed later.** [A process that was stopped for longer](sleeper-misses-its-last-outcome.md) got `UNKNOWN`.
- **Wrong at first.** A seat counted as told once it answered a beat; a model tester of this fix showed that the others then left in the midst of a long entry. The same tester showed that
  `pset init` did not outwait the daemons that stayed, that a restarted daemon must also wait for processes that have yet to come back, that an emptied one must pass the end on to its
  processes, and that a node which had been silent for a minute must be waited for too. An existing test showed that they must not wait for a seat whose address the next run has taken.
  A model tester of the core showed that a node which had been retired while it was cut off was not waited for. Nothing shows that a node without a seat has heard, so it costs the whole 15 s,
  and the simulator allows that where there is one. A process that slept through its last daemon's life got `UNREACHABLE`; the note of the end now names its job, so that such a process can believe it.
- **Tests.** `JobsEnd.*` in `tests/unit/desk`, the two `ClientInDoubt` tests with a Farewell, and `tests/system/test_missed_end.py`.
- **Cost.** If a node is lost or retired, or a process is frozen, daemons hold their ports and folders for 15 s, not 1.5 s. A daemon whose port is taken exits after 17 s, not 5 s.
  Processes and `pset wait` are told as soon as before.
