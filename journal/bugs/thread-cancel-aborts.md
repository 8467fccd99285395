# `pthread_cancel` of a waiting thread aborted the process

- **Found by** a model tester of the library.
- **Cause.** `epoll_wait` is a cancellation point, and the forced unwinding met a `noexcept` frame.
- **Fix.** Cancellation is disabled for the length of a call. The fast path of `pset_check` stays outside that.
- **Test.** `Threads.ACancellationWaitsForTheCallToReturn` in `tests/api`.
- **Cost.** Two `pthread_setcancelstate` in each call. Not measured.
