# A call that waited for another thread to collect a meeting could spin

- **Found by** a model tester of the clients' record, by reading. It was not reproduced, and has no test.
- **Cause.** Once its daemon had been gone for 1.9 s, the call slept until a time to give up that had passed.
- **Fix.** It sleeps until the next such time of any call. No cost.
