# A void alarm woke nobody

**Found by** the simulator's check of who is woken, in one seed of several thousand.

An alarm is void if the next term's first entry takes its index. A process that has gone by the alarm must then arrive again, or ask for a renewal. That entry has
no batch, and such an entry rang no bell, so the process went on only at the job's next entry or its own next heartbeat. With `pset_follow`, another set's entry no longer hid that.

**Fix.** A term's first entry wakes every process. The desk does not go by its own last alarm, since a process may have heard one from an earlier daemon.
