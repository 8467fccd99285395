# `USER@` hid a bad host's name

- **Found by** the fuzzer of host lists, which had not been run since Open MPI's `USER@HOST` was accepted.
- **Showed as** `me@^n1` and `me@` passing for hosts. The error came later, from the resolver, and named no line.
- **Cause and fix.** The name was checked before the user was cut off. It is now checked after that too.
- **Test.** `Hosts.WhatFollowsAUserMustBeAHostToo`, seen to fail without the fix. No cost.
