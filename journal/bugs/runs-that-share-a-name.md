# Two runs could have one name

**Seen:** four known issues. `pset wait` gave the last run's status or refused its own, a second job's process worked in the first, and a daemon that was started twice ended a restarted rank.

**Cause:** the id that tells runs apart exists only after `pset init`. Each earlier fix guessed the run from timing, and each guess made the next bug.

**Fix:** `pset name` makes a name with 64 random bits before anything starts, and a daemon begins under no other. A scheduler's id is no such name, since two runs can share an allocation. The mark `_pset.refused` and the guess that rested on it are gone, so runs with `--allow-unnamed`, one name and no id have less protection than before.

A copy of an ended job's folder answers to its name. With another run's name or id it is still refused, since that run may be about to start there.

**Tests:** `test_fresh_names.py` and `test_job_names.py`.
