# A call in a `__del__` used a freed handle

- **Found by** a model tester of the connectors. `leave()` in a finalizer crashed at exit, in 10 of 10 runs.
- **Cause.** Finalizers of a cycle run in any order, and a handle kept its pointer after its own.
- **Fix.** It is cleared, and every use of a cleared handle raises `ValueError`. A request is not cancelled once its
  process has gone.
- **Test.** `test_a_finalizer_that_comes_after_a_handles_own_is_refused`.
- **Cost.** One more Python call for each read of a set or view; not measured.
