# A meeting by offers hid a lost member from an outsider

- **Found by** a review.
- **Showed as** status 0 from an observer that had not seen the repair, when the spare made its offer after it.
- **Cause.** A meeting counted as one by offers only if it shared its repair's entry.
- **Fix.** The coordinator marks each meeting to which a member came by an offer.
- **Cost.** A flag on those meetings in the log.
- **Test.** `EndAfterALoss.IsNotHiddenFromAnOutsiderByALateSparesOffer`.
