# A world that was started after the warning never got it

- **Found by** a model tester.
- **Showed as** a world from `pset start` that lost its work at the time limit.
- **Cause.** A launcher could not tell a scheduler's warning from another use of the signal.
- **Fix.** A warning that comes within an hour of `--ends-at` is owed to every later world.
- **Cost.** Without `--ends-at`, or after the limit has been moved by more than that, nothing changes.
- **Test.** `tests/cases/known/later-world-gets-no-warning`.
