# A missing rank went to another program's spare

- **Found by:** A model tester who played a newcomer.
- **Showed:** An `io` spare took a launcher's slot that never came, or joined an emptied component, and the world never started.
- **Cause:** Such a rank needed no family.
- **Fix:** `Needs` takes the family from the set's members, its last members (which the entry now records) or its nearest union. Repairs, publishes, drains and status all ask it, so status also knows of `same_launch` sets that have yet to be made.
- **Test:** `TwoFamilies.*`, and `Reserves.KnowOfTheLaunchThatASetWhichStillWaitsWillNeed`.
- **Cost:** A new field in entries and in snapshots.
