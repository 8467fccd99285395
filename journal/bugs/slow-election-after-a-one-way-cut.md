# A one-way cut kept the majority from electing

- **Found by** a model tester, once: a one-way cut left 11 of 20 daemons together, and the election took 1.3 s.
  A script in the simulator then showed worse: with 31 of 60, 16 of 30 trials had no coordinator after 10 s.

| Cause | Fix |
| --- | --- |
| Each deaf candidate put off the majority's turns | A failed candidate's report shows whose side has not heard this daemon. It gives way to none of them |
| A deaf relay's own waves and pulls passed for answers | They no longer do |
| The deaf coordinator's last beats called the majority late, so the deaf stood first and were chosen as relays | Such a beat counts like that report, and the deaf are passed over in place of the late |

- **Gain,** in simulated time. The first two together gave 1.3 to 2.2 s for 60 and 200 nodes. The third made that 0.83 to 1.0 s for 20 to 700, of which 0.8 s pass before the coordinator steps down.
- **Test.** `Elections.DeafCandidates…`, whose script was seen to fail without the fix.
- **Cost.** None is known. On a starved machine, a daemon whose replies came too late may stand a turn sooner.
- **Open.** If the deaf do not hear each other either, each is known only after it has failed once: up to 1.8 s for 60 to 600 nodes. To give way to nobody then would bring a crowd of candidates
  on a starved machine, which looks the same. `OpenFaults.DISABLED_NodesThatHearNobody…`.
