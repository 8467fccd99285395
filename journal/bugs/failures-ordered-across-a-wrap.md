# Two failures are misordered if the packed clock wraps between them (a limit)

- **Found by** a model tester of the clients, by reading. It has not been seen in a run.
- **Cause.** Launchers agree on the least of one 63-bit value each. It has 28 bits for the time, which wrap every 71 minutes. Of two failures 0.1 s apart, the second is blamed once in 43,000 times.
- **No fix within that value.** Any clock of a fixed width wraps somewhere, and a world has no longest life. Coarser ticks would make that rarer, but tie failures that are close, which is far commoner.
  A second meeting would cost every restart a round. The effect is that of clocks that differ, and the manual names both.
