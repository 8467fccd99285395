# A daemon voted from a folder that it refused at its next start

- **Found by** a model tester of the operator's tools.
- **Cause.** Another node's compacted log without its archive has no record that counts, so it was repaired, under that node's header.
- **Fix.** Such a file is kept as damaged, and a new log is begun.
- **Test.** `Compacting.AnotherDaemonsLogWithoutItsArchiveBecomesThisOnes`, seen to fail.
