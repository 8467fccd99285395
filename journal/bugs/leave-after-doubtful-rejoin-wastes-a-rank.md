# A leave after a rejoin in doubt left a rank vacant for good

- **Found by** a review.
- **Showed as** a spare that waited beside a vacant rank.
- **Cause.** The leave sees the rejoin through. The new id could be given a rank first, and no spare takes the rank of one who has left.
- **Fix.** Such a leave says that the program knows neither of the rejoin nor of a rank. If it has one, it departs as for a rejoin, so that is refilled.
- **Cost.** A flag in the request.
- **Test.** `test_a_leave_after_a_rejoin_in_doubt_leaves_the_rank_to_a_spare`.
