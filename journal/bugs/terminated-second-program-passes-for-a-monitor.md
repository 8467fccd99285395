# A second program that gets SIGTERM from outside passes for a monitor (open)

- **Found by** a model tester.
- **Shows as** status 0, if the signal comes before its `MPI_Init` and while the first runs.
- **A failed attempt.** Such a death counted unless a rank had called `kill`. Another model tester ended a monitor with `killall`, and with a parent-death signal. pset sees neither,
  so a sound job ran five times and gave 143. That takes only plain use, and was undone.
- **Test.** `test_a_second_program_that_is_killed_from_outside_has_crashed[SIGTERM]`, expected to fail.
