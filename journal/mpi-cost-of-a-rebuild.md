# What a rebuild costs a survivor

**Addresses.** Open MPI sends every rank of an inter-communicator the other side's list, and fetches each address on it.

| Option | Result, with 8 ranks on each side |
| --- | --- |
| Stand in for the function that does both | It is not exported, so nothing changed: a rank with 2 connections had all 8 addresses. Only the test showed that. |
| **Give Open MPI the other side's leader alone, and put in the whole group as it makes the communicator** | A rank has only its node's addresses, and those that it is connected to. |

**Memory.** A dead peer's TCP connection is shut at its death, and its buffers go back to the pool. A rebuild's communicators share their groups.
Over 200 faults (12 kills, 6 silent daemons, 182 nodes declared dead), with 8 ranks in a declared world of 65,536, two survivors grew from 20.1 to 36.4 MB and
from 19.6 to 33.1 MB. That is 0.08 and 0.07 MB a fault, and each kept 3 connections. What each change gains by itself was not measured.

Old communicators still stay, since the program may hold them and a late message may name them. By Open MPI's source a group takes 8 bytes a member, so with
40,000 real members a rebuild would cost over 0.3 MB. Pointing old groups at the new lists would save that, but send the answer to a late message to the wrong process.
