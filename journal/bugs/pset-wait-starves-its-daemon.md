# `pset wait` kept its daemon from catching up

- **Found by** a model tester of the core. A node that had lost its seat in a cut never learnt of it while `pset wait` ran there.
- **Cause.** The command pulls like a daemon that is ahead, so the daemon pulled from it at once, and each time put off its rota of real peers. A better candidate behind a one-way cut could do the same.
- **Fix.** After a pull that brought nothing, the rota has a turn before the next named source.
- **Test.** `CatchUpTest.ASourceThatNeverAnswers…`. **Cost:** up to one more pull for each such source, while there is no coordinator.
