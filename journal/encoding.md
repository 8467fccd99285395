# One encoding, with protozero

**Problem.** Three things need bytes: messages between daemons, log records, and what passes between
a daemon and its processes. The first design used libprotobuf for the first two. `libpset` can't link
libprotobuf, which clashes inside host programs, so the third needed a format of its own. Since
processes apply the same changes as daemons, every change would have had two encodings and a
conversion on each node's hot path.

| Option | For | Against |
| --- | --- | --- |
| libprotobuf, and a private format for processes | generated, well known | two codecs for one type; generated classes in the pure core |
| cereal | header-only, plain structs | positional, so no field can be added; trusts lengths in its input |
| protozero under a small template | header-only, bounds-checked, Protocol Buffers' wire format, so fields can be added | 200 lines of our own; no `.proto` for other languages |

**Choice.** protozero. This was decided on structure, not timed against libprotobuf. An entry's batch
is encoded once, by the coordinator, and the same bytes go to the wire, the disk and shared memory.

**Trap.** protozero drops a nested message that turns out to be empty, so an empty alternative of a
variant (a ping) would vanish. `write_field` puts it back, and a test covers it.
