# Another user took the warden's socket, and so ended the job

- **Found by** a model tester.
- **How it showed.** That user bound one abstract name. At the next restart the job ended with 127, and a rank was blamed.
- **Cause.** The warden's name was the launcher's with a letter added, and was bound only at the first order, long after `/proc/net/unix` had shown the launcher's.
- **Fix.** The warden draws a name of its own and binds it as it starts. It adds the name to each rank's `PSET_LAUNCHER`.
- **Cost.** None.
- **Test.** `test_no_socket_has_a_name_that_follows_from_the_launchers`.
