# A node that joined again could lose its drain

- **Found by** a model tester of agreement, from reading.
- **Cause.** The coordinator drains the new seat by a request of its own. Beside a huge repair that waited for the next entry, and no successor would make it again.
- **Fix.** A forced drain never waits for room in an entry.
- **Test.** `Drain.ThatIsForcedIsInTheNextEntryHoweverFull`, which fails without it. The election in between was not played. No cost.
