# `--label` gave an old world's lines another rank's number

- **Found by** a model tester of the clients, by reading; the fixer showed it with a reader that pauses and a set that shrinks.
- **Cause.** A slot had one terminal for good, and its lines got the slot's rank of the moment at which they were passed on.
- **Fix.** A slot whose label changes gets a new terminal and pipe. The old ones keep their label until they are empty.
- **Test.** `test_lines_that_wait_for_the_reader_keep_their_label_when_a_slots_rank_changes`, seen to fail without the fix.
