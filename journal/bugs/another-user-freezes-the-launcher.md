# Another user froze a launcher with one datagram

- **Found by** a model tester.
- **How it showed.** The datagram held a TCP socket with unsent data and `SO_LINGER`. Closing it blocked the launcher, which was evicted as frozen. By reading, the sign
  of a job's end could hold up a daemon's exit in the same way.
- **Cause.** Every user can write to an abstract socket, and the sender was checked only after the datagram had been received.
- **Fix.** A socket filter drops each datagram that lacks a password from the ranks' environment. It runs in the sender's own call, on any kernel. A sign is closed only
  by the daemon's exit, at which the kernel does not linger. [The decision](../folders-for-results.md#the-ranks-socket) says why the socket is still abstract.
- **Cost.** A report has 16 more bytes. A program that has 0.7.0's `libpset.a` in it must be linked again before it can report on that socket.
- **Test.** `tests/cases/operator/another-user-freezes-the-launcher`. The sign has no test.
