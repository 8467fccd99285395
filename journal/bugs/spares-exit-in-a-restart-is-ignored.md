# A spare's exit during its daemon's restart was ignored

- **Found by.** A model tester.
- **Showed.** Its predecessor's status became the job's: a wrong 0, or a false failure.
- **Cause.** Only a daemon that sees a spare die knows what it last read. Unknown was read as never having held the
  rank.
- **Fix.** A spare that has been at a meeting held the rank. If nothing tells, both it and its predecessor must have
  ended cleanly.
- **Cost.** A spare that never meets, and exits with 0 just then, does not undo its predecessor's failure.
- **Test.** `test_a_spare_that_exits_while_its_daemon_restarts_decides_its_rank`.
