# An interface that was down for a moment ended the job as the program's own failure

- **Found by** a model tester of the clients: `ip link set eth0 down` for 0.25 s, in `MPI_Init` or at a rank's first send. All three MPI libraries aborted.
- **Cause.** New connections fail at once without a route. The outage was too short for the node to be out of touch, so nothing excused the abort.
- **Fix.** The launcher watches its node's IPv4 interfaces. For 5 s after one has gone down or come up, the end of an MPI world of several nodes is put down to an outage.
- **Test.** `test_an_abort_just_after_an_interface_has_gone_down_restarts_the_world`, seen to fail without the fix, `AFailureJustAfterAnInterfaceHasGoneDownIsExcused`, and the tester's scripts.
- **Found in the fix** by a model tester: with an idle bridge that flapped on another node, a program that always failed was restarted without end. Only a node that had both the outage
  and the failure counted it. Now the node with the failure does (`AnotherNodesOutageDoesNotExcuseAFailureForEver`, seen to fail).
- **Cost.** A program that really fails in those 5 s is run again, up to 20 times, even for an interface that it does not use, and the message says that a node was out of touch.
- **Left.** A route that goes while its interface stays, and a flap that is over before the launcher has had a core, were not seen; see [the later fix](lost-route-ends-the-job.md).
