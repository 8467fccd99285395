# A member's `pset_end` gave 0 though another had never run

- **Cause.** A program's end with 0 becomes 74 if a world is between attempts. A world that had never met was exempt, which is right only for a job that declares none.
- **Fix.** A declared world that has never met counts as a loss too. An operator's `pset end` keeps its status.
- **Test.** `Worlds.ThatHaveNeverRunKeepAProgramsEndFromBeingASuccess`.
