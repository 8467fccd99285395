# The filter of a program of mode 711 was killed, and the job ended with 0

- **Found by** a model tester of the clients, as a user other than root.
- **Cause.** The launcher looked for a pipe's writer among the rank's descriptors, which `/proc` hides for such a program. So the pipe seemed [spent](monitor-passes-for-a-filter.md).
- **Fix.** It opens the reader's end for a moment, and asks the kernel whether the pipe has a writer.
- **Test.** `test_a_filter_may_be_fed_by_a_program_that_hides_its_descriptors`, seen to fail without the fix.
- **Not built.** To take every such program for a writer would let its monitors pass for filters again.
- **Left.** A filter that is itself unreadable shows no pipe, and is killed like any other leftover.
