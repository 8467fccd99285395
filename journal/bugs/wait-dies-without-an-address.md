# `pset wait` failed when its node lacked its address for a moment

- **Found by.** A model tester.
- **Showed.** It exited with 1 at once, and the job later ended with 0.
- **Cause.** The failure to bind a socket for calling other daemons was not caught.
- **Fix.** It says so once, and tries again at each look.
- **Cost.** None.
- **Test.** `test_pset_wait_rides_out_a_time_in_which_its_node_has_no_address`.
