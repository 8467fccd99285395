# A flood of calls could push out a peer's call

- **Found by** a review.
- **Showed as** nothing in a real job; 700 silent calls did no harm.
- **Cause.** The oldest unproven call made room, wherever it came from.
- **Fix.** The oldest from the host with most such calls does. That needs no roster, so it serves joiners too. A flood from a peer's own host still competes with it.
- **Cost.** A pass over the links for each call beyond 512.
- **Test.** `Transports.AFloodFromOneHostTakesNoOtherHostsPlace`.
