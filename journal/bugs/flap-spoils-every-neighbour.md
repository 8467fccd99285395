# A short flap evicted a node whose ARP requests were all lost

- **Found by** the project's tests, with another program that writes to the gateway; and by a model tester, with a port that forwards 0.2 s after its carrier is back. A second flap behind a firewall rolled the job back.
- **Cause.** The node could send nothing until Linux repeated its requests, a second later.
- **Fix and cost.** [The ARP wait](../arp-wait.md).
- **Tests.** `test_a_flap_in_which_another_program_writes_stops_nobody` and `test_a_second_flap_behind_a_firewall_stops_nobody`, both seen to fail without it; `CarrierLoss.*`.
