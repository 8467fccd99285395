# A vacancy stayed beside a spare that could take it

- **Found by:** A model tester of the core.
- **Showed:** After the `same_launch` set that had kept the spare out was deleted, nothing filled the rank.
- **Cause:** A publish never made the planner look at vacancies.
- **Fix:** It does, if there is a vacancy and a spare.
- **Test:** `Vacancy.IsFilledOnceAPublishHasLiftedWhatKeptASpareOut`.
- **Cost:** One pass over the sets after each publish in that state. Not measured.
