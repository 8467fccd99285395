# A launcher's link was called foreign

- **Found by** a model that played a newcomer.
- **Showed.** After SIGKILL for a whole local job, the second `pset run` in that folder exited with 2: `launch-07ef954705949166 is not pset's`.
- **Cause.** The links' names had grown from 6 letters to 16 digits, and the list of a daemon's files had not followed.
- **Fix.** The list has both forms.
- **Test.** `test_the_link_that_a_power_cut_leaves_of_a_launcher_stops_no_later_job` takes the name from a real launcher. It was seen to fail without the fix.
