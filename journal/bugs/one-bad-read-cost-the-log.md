# One bad checksum cost a running daemon its log

- **Found by** a model tester, by reading.
- **Showed.** Only in a unit test: a report of damage discarded a log whose file was sound.
- **Cause.** One read was believed.
- **Fix.** The log is read again by its path, and kept if it is sound. That is done once between compactions. Damage that is real still sets both files aside: see [the rule](../which-log.md#left-open).
- **Test.** `BadDisk.DamageThatASecondReadingDoesNotShowCostsNoLog`.
- **Cost.** One more reading of the log.
