# `pset down` could stop the next run

- **Found by** a model tester of the operator's tools, by reading. A pause of the command shows it every time.
- **Cause.** After the end it signalled whatever ran in the folder, where a waiting `pset run` or `pset up` may have begun the next job.
- **Fix.** It knows its run by the `hosts` file, which is set aside with it, and looks at that after it has listed the daemons. A repeated end goes only to the job that was asked first.
- **Test.** `test_a_slow_down_leaves_the_next_run_alone`, seen to fail without the fix.
