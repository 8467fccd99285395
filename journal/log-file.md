# The log file

**Problem.** A torn last record must be cut in silence, but damage to an earlier one must never pass
for that: it would erase votes without the daemon knowing.

**Choice.** A record is begun only after the one before is synced, so a bad record with anything
after it is damage. When the bad bytes are a record's length, "anything after it" takes a scan for a
later header. Headers are checked against the file's salt and their own offset, so that neither
users' text nor a stale block can pose as one. Damage to the very end still looks torn; the protocol
treats that as an old disk.

**The index** is the low half of each entry's offset, 4 bytes. A sparser one would have to replay
cuts on every read. With 100,000 entries of 200 bytes on tmpfs:

| | |
| --- | --- |
| Open and verify | 18 ms |
| Read all in order | 18 ms |
| One random read | 5 us |
| One append with its sync | 1.6 us |

The last figure is why a memory file system is written from the event loop: a hand-off to a thread
and back costs two wake-ups. If such a write takes over 20 ms, the thread takes the next.
