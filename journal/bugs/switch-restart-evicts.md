# A switch's restart evicted the last node to come back

- **Found by** a model tester, in 39 of 80 outages of 10 to 12 s.
- **Cause.** Each node reached its peers only at its own next ARP retry. A majority was back up to a second before the last node, which got only the ride-through.
- **Fix and cost.** [The ARP wait](../arp-wait.md). Then 0 of 64 such outages evicted.
- **Test.** `CarrierLoss.TheLastNodeBackFromASwitchsRestartStays`.
