# A wave could circle among three daemons for ever, and multiply

- **Found by** simulator seed 15003305 at ad26607. It was not shown on real daemons.
- **Showed as** millions of copies of ten old beats, once three starved daemons had each asked another for the waves directly.
- **Cause.** A relay knew a repeat only by its last six waves of a kind. With more than six in the ring, each came back as new.
- **Fix.** A wave goes to a relay's wards only if its term is not older, and its number is above that of the last of its origin and kind that did.
  My first version assumed one origin for each term, and broke `Regression.NoWaveCircles…` on main for 13 minutes.
- **Test.** `Relay.AWaveThatComesRoundAgainGoesToAnOrphanOnlyOnce`, which failed without the fix.
- **Cost.** A wave that is overtaken by a later one of its kind is not passed to wards. Not timed.
