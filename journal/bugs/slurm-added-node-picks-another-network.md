# An added node with two addresses never joined

- **Found by** a model tester.
- **Showed as** a daemon that waited on the wrong network.
- **Cause.** The added hosts were resolved alone.
- **Fix.** They are resolved beside one of the first job's.
- **Cost.** None.
- **Test.** `test_an_added_node_with_two_addresses_picks_the_jobs_network`.
