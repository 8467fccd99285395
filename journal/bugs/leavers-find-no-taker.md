# Leavers found nobody to take their copies

- **Found by** a model's review, and then staged in tests. Model testers showed the last two cases.
- **Showed as** a world without the checkpoint in memory, after both launchers with a rank's copies had left while no world could start.

| Case | Cause | Fix |
| --- | --- | --- |
| The leavers were out of touch | They made no deposit | They go by their last roster. Each launcher says itself whether it stays |
| A third launcher was silent | A deposit waited 10 s for it | One that has yet to answer a question is passed over |
| The others' ranks had finished | Their world never ended, so they refused | [Only a later world refuses](leavers-under-hung-disks.md) |
| The spare's node had come back under a new seat | Its launcher had declared itself for the old one | The roster gives a launcher to the last seat at its daemon's address |
| A spare took a deposit while its daemon was down, and then left | It noted the roster only once it held a part | Every spare notes it, every 5 s |

- **Cost.** A leaver that is out of touch may give a spare a copy which a new world would have fetched.
- **Tests.** The `test_partners_that_leave_*` of `test_launch_leaving.py`, and its `test_a_spare_*`.
