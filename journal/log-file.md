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
and back costs two wake-ups. [What happens if it hangs](no-file-on-the-loop.md) came later.

## Room ahead of the records

**Problem.** With 2,500 daemons on one disk a repair took 389 ms, against 58 in memory. The guess was
that each append also committed the file system's journal. For that figure it was wrong: the disk's
ext4 has no journal.

A small program wrote 150 bytes and synced, with the options taking turns. Figures are median ms: of
200 syncs for one writer, and for 2,500 threads of 5 rounds, until all had synced. The journalled ext4
and the XFS were loop images on that disk. The machine was shared, with a load average of 200 to 750.

| Option | One: no journal | ext4 | XFS | 2,500: no journal | ext4 | XFS |
| --- | --- | --- | --- | --- | --- | --- |
| Append | 0.29 | 0.71 | 0.58 | 98 | 124 | 143 |
| Append, `O_DSYNC` | 0.28 | 0.67 | 0.53 | 99 | 126 | 156 |
| `fallocate`, size kept | 0.27 | 0.64 | 0.52 | 107 | 101 | 132 |
| `fallocate` | 0.27 | 0.32 | 0.28 | 104 | 121 | 125 |
| The same, `O_DIRECT`, a block a record | 0.28 | 0.71 | 0.60 | 108 | 85 | 125 |
| Written ahead | 0.27 | 0.30 | 0.27 | 101 | 116 | 132 |
| The same, `O_DSYNC` | 0.27 | 0.29 | 0.27 | 108 | 130 | 124 |
| The same, `O_DIRECT`, a sector a record | 0.28 | 0.30 | 0.27 | 93 | 105 | 109 |
| The same, `O_DIRECT` and `O_DSYNC`, a block a record | 0.26 | 0.29 | 0.26 | 94 | 113 | 104 |

For 2,500 writers every option takes about 40 us a writer, which is the device's rate. For one writer,
as on a real node, writing ahead saves one flush of two where there is a journal.

**Choice.** Write ahead, through the page cache. `fallocate` still commits the journal for each new
block, and fills with zeros. `O_DIRECT` gains one writer nothing, and would multiply the log's size by
3 to 27. The extra sync comes once in about 200 records, too seldom for a thread of its own.

The room is `0xa5`, not zeros. With zeros, a wiped last block that held many acknowledged records would
look like one torn record and then room. As it is, the rule for a bad header could be tightened too.
Without room, a wiped last block that begins in a record's header passes for a torn write; that was
always so, and was noticed only now. One case went the other way. If a disk forgets synced writes to
the last blocks, it shows room there and counts as old, where the file's size might have betrayed it.

The format's version stays 1. An older reader errs only towards damage.

**Result.** `bench/run --systems pset --cases crash,publish`, with room off and on by turns. Each
figure is one run's median crash until rebuilt, in ms.

| Nodes, disk | Appending | With room |
| --- | --- | --- |
| 5, ext4 | 3.9, 4.2, 4.6 | 3.0, 3.4, 3.7 |
| 5, XFS | 4.5, 4.7, 4.9 | 3.4, 3.5, 3.5 |
| 2,500, no journal | 502, 296, 282, 357 | 453, 297, 341, 301 |

One more run of 2,500 with room failed, while compilers and other tests were using the machine and its
disk. Its message was not kept, and the cause is unknown. It did not recur in the table's last two
runs, or in one beside 24 spinning processes.
