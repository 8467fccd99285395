# An attach that was short of descriptors waited for ever

- **Found by** a model tester.
- **Showed as** a hang with exactly seven descriptors free.
- **Cause.** The socket took the last one. A job's note that could not be opened passed for one that was not written yet.
- **Fix.** A caller that has no descriptor left gets `SYSTEM_ERROR`. Other read errors still wait, since the daemon can tell what a failed disk does not.
- **Cost.** None.
- **Tests.** `test_an_attach_that_is_short_of_descriptors_says_so`.
