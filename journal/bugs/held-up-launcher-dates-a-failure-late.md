# A launcher that was held up within a turn dated a failure late

- **Found by** `test_a_scripts_failure_comes_first_though_its_launcher_hears_of_it_last`, once, under load.
- **Showed as** the second failure's status, 7 for 42.
- **Cause,** by reading. An exit's age was counted from the start of the launcher's turn, and then taken from a later reading of the clock.
- **Fix.** The event names the time from which its age counts.
- **Cost.** None.
- **Test.** That one, if its SIGSTOP comes within a turn. Nothing forces that.
