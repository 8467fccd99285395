# One Ctrl-C could crash Python

- **Found by** a model tester of the connectors. 7 of 400 programs that called `latest()` in a loop crashed or hung.
- **Cause.** `pset_test` had freed the request, and the handler raised before Python had noted that. The request was
  then cancelled.
- **Fix.** The status is stored within the call, by `deque.extend(map(...))`, and libpset writes a new request straight
  into its owner. Clearing the handle first, as was suggested, would leak a pending meeting instead. `lookup()` now
  waits as the other calls do, so that Ctrl-C reaches it.
- **Test.** `test_a_call_may_be_interrupted_anywhere`, which raises at each line in turn.
- **Cost.** A few more objects for each call that waits, and a request for each `lookup()`; not measured.
- **Then** the case still showed 25 "hung" in 2,400 on crowded cores. Those programs had not hung, but lost their Ctrl-C: the handler
  had raised inside `__del__` or a `WeakSet`'s callback, where Python swallows exceptions. The test had skipped just those
  frames. Finalizers are now chains of built-ins, in which no handler runs, and the test skips nothing.
