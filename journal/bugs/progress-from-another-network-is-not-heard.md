# A rank with its own network and process ids was killed as hung

- **Found by** a model tester.
- **How it showed.** It called `pset_progress()` ten times a second, and the job got 124 after four restarts.
- **Cause.** It could neither open the launcher's memory through `/proc` nor reach an abstract socket, which belongs to a network namespace.
- **Fix.** A world with a limit on progress has a second socket in its folder in `/dev/shm`, and the call falls back on that.
- **Cost.** Two descriptors for each such world. If a logout empties `/dev/shm`, such a rank is not heard until its world has restarted.
- **Test.** `tests/cases/known/progress-from-a-container-is-not-heard`.
