# A daemon that restarted behind a firewall got no beats

- **Found by** a model tester of the core. With calls to its node dropped, a restart of 0.1 s was reported as `OUT_OF_TOUCH` in 5 of 8 tries at 400 nodes, and once evicted.
- **Cause.** Nobody could open a link to it, and only a daemon that had had a beat called others for more. So it waited until it happened to dial its parent or an observer.
- **Fix.** A daemon without beats and with nobody to call asks any peer that answers its pull, and is in touch, to send it the waves.
- **Test.** `Paths.ADaemonThatRestartsBehindAFirewall…`, seen to fail without the fix.
- **Cost.** Any restarted daemon may get the waves twice for an election timeout.
