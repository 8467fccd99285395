# With many nodes long dead, some ranks got no grace

- **Found by** a model tester of the launcher's fixes: 12 of 25 nodes dead, and SIGTERM to all. One or two ranks of 13 saved nothing, in about half of the rounds.
- **Cause.** A launcher drew its 8 witnesses from all voters, and needed to reach 4, so the dead could outnumber the living by chance.
- **Fix.** It draws them from those that the coordinator does not list as late, and needs so many more that they still stand for half of all voters.
- **Test.** `Witnesses.DeadNodesNeverOutnumberTheLivingAmongThem`, seen to fail without the fix, and the tester's script.
- **Not built.** Drawing again for each failed call would let a firewalled minority collect its four.
