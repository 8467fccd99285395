# A firewall evicted live nodes

- **Found by** the hour of hiccups, and shown again by a model tester of liveness.
- **Showed as** evictions behind a firewall that drops new connections: after a pause of 1 s, under 20% loss, and of a relay's children after its pause of 0.3 s.
- **Causes.** Only a new connection counted as the kernel's answer. A link that stalled for 1 s was closed, though no other could open. And the relay's successor kept children that it could not dial.
- **Fix.** An acknowledgement on an open link ends a watch. A node that is heard while its probes fail has the process timeout (`Walls`).
  A stuck link stays until another is open. An orphan's last parent serves it directly.
- **Tests.** `Paths.*` in `tests/unit/sim`, whose firewall now drops links too, each seen to fail without its fix; `scenarios/hard/firewall-with-hiccups.toml`.
  No unit test has a stuck link, which needs a packet filter.
- **Cost.** A dead node behind a firewall goes after 5 s, not 0.5 s. Each daemon is probed every 1.6 s, and a walled one every 150 ms.
  A firewall that begins less than 2 s before a cut was [a bug of its own](cut-behind-a-new-firewall.md).
- **`scenarios/speed/firewall.toml`** had three such deaths 1.5 s apart, and allowed one version for each. They now overlapped, so they are 6.5 s apart, with the same limits. That passed at 150 nodes, and was not run at full size.
  With the old times only `max_versions` failed, since the drill counts them as one burst. `scenarios/hard/deaths-behind-a-firewall.toml` keeps the old faults at their old times, with one version for each death. It runs 10 s longer,
  or it would end before the verdicts, and pass unchecked. It passed at 150 nodes.
- **The planted bug `deaf-witness`** dropped a probe's answer before anything saw it. Every node then passed for walled, and nobody was evicted falsely.
  It now makes only the watch deaf, to both kinds of answer, and must still show as a false eviction.
