# A blocking call in Python cleared the program's descriptor

- **Found by** a model tester of the connectors. `select` slept on, though a started request had finished.
- **Cause.** Python waits on the same descriptor that it gave the program, and acknowledged it.
- **Fix.** `fileno()` is an epoll over that descriptor and a socket, which a blocking call rings whenever it
  acknowledges.
- **Test.** `test_a_blocking_call_leaves_the_wake_up_for_a_started_one`.
- **Cost.** Three descriptors in a program that calls `fileno()`, and a needless wake-up after a blocking call.
