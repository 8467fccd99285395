# Links between daemons

**Problem.** After a silent cut, TCP retries ever more slowly, and a process must have the current
view within 10 s of the heal. Yet a stopped peer, 1% loss or a busy machine must not cost a link.

**Choice.** Limits that wait for the peer's *kernel* are short: 400 ms to connect, 1 s for an
acknowledgement (`TCP_USER_TIMEOUT`). The one that waits for its *process*, the handshake, is 10 s.
That left a hole: a dialer whose Hello was acknowledged and whose Welcome was cut has nothing in
flight, and would wait out the 10 s. So it sends a zero byte every 200 ms, which the kernel must
acknowledge.

Two transports in a network namespace, a message every 100 ms, faults by nftables and signals:

| Fault | Result |
| --- | --- |
| 39 cuts of 0.4 to 20 s, one-way and two-way | traffic again at most 635 ms after the heal |
| 1% loss for 60 s | no link lost |
| The receiver stopped for 0.5 s, then for 30 s | no link lost |

**Simultaneous opens.** Closing the losing link at once would need both ends to agree that the two
handshakes overlapped, and they can't always. So neither is closed: both ends read both, prefer the
one that the lower address dialed, and the other goes idle.

**A full queue** drops the new message, not the link. Closing would also discard a large message in
flight, which would then be sent again, and might never arrive.

**Static linking** of libuv, libsodium and libstdc++. Two jobs of 120 daemons ran side by side, once,
on a busy 32-core machine; medians of the daemons:

| | Shared | Static |
| --- | --- | --- |
| CPU to start | 3.7 ms | 2.6 ms |
| CPU for one 'latest' and one commit | 215 us | 174 us |
| Idle CPU | 0.083% | 0.059% |
| PSS | 369 KiB | 273 KiB |

We took static, at the price of a rebuild for each fix in those libraries.
