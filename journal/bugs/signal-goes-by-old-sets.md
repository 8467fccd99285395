# pset signal reached nobody, or a former member

- **Found by** a model tester.
- **How it showed.** A set was made or changed while the world ran. The command said "sent".
- **Cause.** The log named the set, and each launcher looked it up as it was at the world's start.
- **Fix.** The coordinator logs the world's ranks that are meant, and refuses if a member has none.
- **Cost.** A field in the entry. A set with members outside the world can't be signalled.
- **Test.** `test_a_signal_reaches_the_present_members_of_a_set_that_is_newer_than_the_world`, `test_a_signal_for_a_member_outside_the_world_is_refused`.
