# The fifth stuck meeting never named its missing ranks

- **Found by:** A model tester of the client library.
- **Showed:** Its timeout said that the coordinator had not told yet, for as long as four older ones were open.
- **Cause:** A beat told of the four oldest only.
- **Fix:** It also tells of 28 others, in turn, and each desk keeps the last word on its own processes' meetings.
- **Test:** `Meeting.EveryStuckOneIsToldOfInTurnAndTheOldestAlways`.
- **Cost:** Larger beats while over four meetings are stuck. With hundreds, each further 28 add a beat to the wait.
