# `pset status` failed if the job ended just as it ran

- **Found by** a test.
- **Showed as** one answer without a `state`, in `test_watch_gives_the_final_status_and_not_the_provisional_one`.
- **Cause.** By reading: it asks the daemon, and then attaches to list the sets. An end between the two gave `PSET_ENDED`.
- **Fix.** It then lists no sets, as for any job that is ending.
- **Cost.** None.
- **Test.** That test polls across the end, and meets this moment only now and then.
