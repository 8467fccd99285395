# `psetd` leaked 40 bytes at its start

- **Found by** `Meetings.TheEndReaches…` in a sanitizer build, where the leak changes the daemon's status.
- **Cause.** To convert one `Result` to another, `tl::expected` makes a default value and builds the new one over it. Default options own an empty list.
- **Fix.** The options are converted with `map`.
- **Test.** `test_a_daemon_leaks_nothing_of_its_options`.
- **Cost.** None.
