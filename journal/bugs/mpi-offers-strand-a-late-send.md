# With standing offers, a late send held up the MPI library's rebuild for 15 s

- **Found by** a model tester of the clients, with a rank that computed through a new version and then sent 80 KB.
- **Cause.** The meeting held without that rank. Its receivers waited for it inside PMIx, where nothing polls, so nobody declined its send.
- **Fix.** A creation begins with a PMIx group that only gathers the members, and polls until that is made.
- **Test.** `test_a_late_send_does_not_hold_up_a_creation_that_offers_have_begun`, seen to fail without the fix.
- **Cost.** One more round through `mpirun` for each rebuild, with or without offers, since a member can't tell whether others have made one.
- **Not built.** Polling during the real groups could take in a communicator's first message before it exists, which Open MPI loses.
