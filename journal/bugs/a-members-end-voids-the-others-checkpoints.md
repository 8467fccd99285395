# One member's end voided the checkpoints of the others

- **Found by** a model tester.
- **Showed as** a member that went back to step 0 after one crash, or a run with `--after` that refused its checkpoint on disk and got 2. It took only a set that spans the members, and one member that had finished.
- **Cause.** A role held the rank's place in every set of the job. A world's end takes its slots out of all sets, which closes up the ranks behind them. A publish on such a set did the same.
- **Fix.** Among many worlds, a role leaves out each set that has a member outside the rank's world, or that spans worlds in the layout. The layout is needed because the last world has such a set to itself, and a folder of 0.7.0 has the old place in it.
- **Rejected.** Counting a rank's place among its own world's members. Folders of 0.7.0 have the other number under the same name, and would have been refused.
- **Cost.** A rank that a publish moves from one spanning set to another keeps its checkpoint, unless that gives it another `--program`.
- **Tests.** `tests/cases/worlds/a-members-end-costs-the-others-their-checkpoints`, `tests/cases/worlds/requeue-refuses-checkpoints-once-a-member-has-finished`, `KeptRolesAmongWorlds.*`.
