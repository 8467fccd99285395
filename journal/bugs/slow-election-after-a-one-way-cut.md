# An election after a one-way cut took 1.3 s (open)

- **Found by** a model tester, once: a one-way cut left 11 of 20 daemons together, and one 'latest' among them was refused. The host stole 3% of the CPU.
- **The daemons' messages.** Probes went unanswered from 0 s, and the coordinator gave up its role at 0.51 s. The next was elected at 1.32 s, two election timeouts later.
- **Likely cause, by reading.** A daemon that hears a candidate waits for a whole timeout more, also if that candidate can hear nobody. It was not reproduced, and no fix was tried.
