# A wrapper's kill of any group excused a later kill of a second program

- **Found by** a model tester, with `timeout -s KILL`. The job got 0.
- **Cause.** A signal to a group counted as sent to every running process.
- **Fix.** It counts for that group's members, and for those that were gone before the launcher could ask for their group.
- **Test.** `test_a_kill_of_another_group_excuses_no_kill_of_a_second_program`.
