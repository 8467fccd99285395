# A crash of all daemons during `pset init` leaves a job that waits (open)

- **Found by** a model tester of the core: 2 of about 145 trials that killed all daemons in the first 30 ms of an init.
- **Showed as** "too many logs are lost", with no disk lost. A second init is refused. `pset recover` works, and loses nothing.
- **Cause.** Only a minority has the first entry. It names the others' earlier incarnations, so they fetch it and stay unreadable.
- **Why it is open.** The disks are then byte for byte those of a job that ran, and whose disks were all emptied but for one very old one. To go on would lose that job's commits without a word.
- **A failed attempt.** In the model, a candidate with a readable log of only the first entry won with a yes from every seat. Spin found a lost commit at once (`emptied-disks`): a daemon that has merely missed
  everything after the first entry is such a candidate, once two disks are emptied. Today that job waits. So no rule on today's disks can do; each daemon would have to sync its yes to the census, which is a new kind of record.
- **Test.** `OpenFaults.DISABLED_ACrashDuringInit…`.
