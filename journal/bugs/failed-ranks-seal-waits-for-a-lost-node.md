# A failed rank's seal waited for ever for a node that had finished

- **Found by** a model tester, in the fixes for time limits before their release.
- **Showed as** a job that neither ended nor restarted, after a finished node was lost and a remaining rank sealed and exited with 3.
- **Cause.** Only a node that had not sealed could give a seal up, and none was left.
- **Fix.** No seal is waited for once the log shows a node that has finished with nothing open, since that node will never join it. A launcher that is leaving goes by the same rule.
- **Cost.** None.
- **Test.** `tests/cases/keep/failed-ranks-seal-waits-for-a-lost-node`.
