# A flush that failed removed a whole rescue folder

- **Found by** a model tester of the fixes in `../debt.md`, before any release had them.
- **Showed.** The majority came back without some copies. The flush removed the rescue folder to
  make room, and then failed.
- **Cause.** Every flush removed it before writing.
- **Fix.** It goes only once that commit is on disk, or after the folder itself has failed a flush.
- **Test.** `tests/cases/keep/failed-flush-deletes-a-whole-rescue`.
- **Cost.** Under an exact quota, the first flush after a rescue fails.
