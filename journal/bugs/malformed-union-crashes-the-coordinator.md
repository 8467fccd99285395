# A union without its parent crashed the coordinator

- **Found by** the snapshot fuzzer, which had then been moved to a node that does not plan. A model reviewer added that no snapshot was read back before it replaced the log.
- **Showed as** a segmentation fault at the next repair. It needs a malformed snapshot or entry with right checksums.
- **Fix.** A coordinator checks the unions before it plans, and stops with a message. A compaction decodes its own snapshot first, and a peer's is decoded even if only the disk needs it.
- **Test.** `tests/fuzz/snapshot.cpp` runs the coordinator again, with deaths and attaches. Random inputs crashed it without the check. Nothing shows the two decodings to be needed.
- **Cost.** One pass over the sets at each election, and one more decoding in each compaction, off the event loop. Not measured.
