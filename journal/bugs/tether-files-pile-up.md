# A descriptor leaked at each restart with an emptied directory

- **Found by** a model tester.
- **Showed as** 20 descriptors after eight restarts.
- **Cause.** The tether kept every earlier file.
- **Fix.** It closes those that have no name left.
- **Cost.** None.
- **Tests.** `test_a_process_lets_go_of_a_tether_whose_file_is_gone`.
