# A crash bar left a spare in a world that stayed short

- **Cause.** A world is filled wholly or not at all, which was decided by counting spares. A place that has crashed five times bars the nodes on which it did, so it could stay vacant beside a place that was filled.
- **Fix.** Barred places choose first, on a copy of the picker. If one finds no spare, its whole world waits.
- **Test.** `Worlds.TakeNoSpareWhileTheCrashesOfOnePlaceBarThemAll`.
