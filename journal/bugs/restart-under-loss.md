# A total restart under packet loss took minutes (partly open)

- **Found by** a model tester of the core: 25 s to over a minute for 60 nodes at 20% loss.
- **Cause.** Until the daemons are admitted, a wave needs every seat. A coordinator stepped down after 0.8 s without such a beat, and it all began again.
- **Fix.** A coordinator that is not yet admitted stays while a majority answers, and the yeses of 4 s add up to a quorum. Six runs then took 8 to 14 s, each with one election.
- **Still open.** That is over 10 s. A trial build that stepped down only after 20 s did no better, so the rest is in the waves themselves.
  Adding up the yeses of several votes or rounds would change the quorum rule, and was not tried.
- **Tests.** `RestartUnderLoss.…`, seen to fail without the fix. `OpenFaults.DISABLED_ATotalRestartUnderHeavyLoss…` shows the rest.
- **Cost.** If a seat fails right after such an election, the coordinator steps down after 4 s, and `pset recover` waits for that.
- **On real daemons,** 60 on three busy cores, three such restarts took 7.6, 8.7 and 9.7 s. So the delay is not the simulator's alone.
