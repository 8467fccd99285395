# A wrapper's second program got the first one's PMI-2 node attribute

- **Found by** a model tester, with a PMI-2 client of its own.
- **Cause.** Node attributes lasted as long as the world.
- **Fix.** They are kept by the number of programs that the rank has finalized.
- **Not changed.** A key that only the first program put in the job's store can still be read. A program that puts its keys and fences gets its own.
- **Test.** `tests/cases/clients/second-program-gets-the-firsts-node-attribute`.
