# A service outlived a member's `pset_end`

- **Found by** a model tester.
- **Showed.** The job stayed `ending` for ever.
- **Cause.** After `pset_end` all ranks may take their time over results, and a service never exits.
- **Fix.** A launcher logs that only services are left on its node. Once that holds for every node that is awaited, the services get SIGTERM. Stopping them at once was simpler, but members may write their results through one.
- **Cost.** One more report for each node with a service.
- **Test.** `tests/cases/worlds/service-outlives-a-members-pset-end`.
