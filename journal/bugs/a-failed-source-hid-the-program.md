# A failed `source` hid that the program never ran

- **Showed.** Under bash and tcsh, `source no/settings && ./model; echo done` got 0.
- **Cause.** Like a failed `cd`, it starts no process.
- **Fix.** The preloaded library sees the shell's complaint about the file, as it does for a redirection.
- **Test.** `test_a_failed_command_is_not_hidden_where_no_program_shows[source]`.
