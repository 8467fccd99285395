# A restarted daemon gave live members an empty contact

- **Found by** a model tester of the clients' record, in 2 of 90 random runs.
- **Cause.** After a snapshot the board took every process of the directory, without contacts, before the entries that were applied in the same flush; and it skips ids that it has.
- **Fix.** It takes those entries first.
- **Test.** In `tests/system/test_snapshots_and_processes.py`. No cost.
