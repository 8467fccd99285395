# An entry was applied twice after memory ran out in it

- **Found by** a model tester, by reading.
- **Showed as** a deletion that counted two epochs, in a unit test.
- **Cause.** The library's thread caught the exception, and tried the whole entry again.
- **Fix.** The link closes with `SYSTEM_ERROR`, and shows no view.
- **Cost.** A process does not outlast a lack of memory at that moment.
- **Tests.** `AnEntryThatMemoryRanOutInIsNeitherShownNorAppliedTwice`.
