# `pset status` did not name the disk that held up a restart

- **Found by** a model tester of the operator's tools.
- **Showed as** "an election should end soon", for ever, after a total restart with one full disk; and as "too many logs are lost" with most disks full.
- **Cause.** A daemon that can't write answers and abstains, and a failed election counted it as present. A candidate also took it for a slow disk, and hoped for 10 s.
- **Fix.** Replies say who has no vote, and status names them.
- **Tests.** `Restart.NamesTheDaemons…` in `tests/unit/sim`, and `test_status_names_the_node…` in `tests/system/test_shortage.py`. They read a new field, so they can't pass without it.
