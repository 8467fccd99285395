# The last blow's limit contradicted a promise

- **Found by** seed 62514557: "a dead member stays", 6.407 s after its daemon was killed.
- **Cause.** The victim's port answered probes up to 5 s late, so it still seemed to listen 4.66 s after the kill, with gaps in between. A gap looks like a flap, and a flap must not count against the process timeout.
  The [ARP wait](../arp-wait.md) raised that allowance from 0.5 to 1.6 s. The check still had room for only 0.5 s.
- **Why the check was wrong.** A freeze of 4.85 s and a flap, in either order, keep a live daemon unheard for 6.45 s, and must evict nobody. Late answers can make a dead one look the same.
  `CarrierLoss.AFlapAndThenAFreezeEvictNobody` and `AFreezeAndThenAFlapEvictNobody` both fail with the old allowance.
- **Fix.** The limit grows by the ARP wait, only for a victim whose port answers late. All other limits, the draws and the daemon are unchanged.
- **Test.** `CarrierLoss.ADeadDaemonWhosePortFeignsAFlapGainsOnlyThatTime` bounds that verdict at 7.2 s.
