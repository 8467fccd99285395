# Flushes that waited for a slow folder starved the daemon

- **Found by** a model tester.
- **Showed.** With 192 members on a node and syncs of 20 s, both daemons spun at a full core and
  lost touch. Up to 377 of 384 last checkpoints were lost.
- **Cause.** Each world asked the daemon for its whole status every 5 ms, on a new connection.
- **Fix.** A launcher has one question outstanding for all of its worlds, and the daemon answers it
  when one of them changes.
- **Test.** `tests/cases/scale/waiting-flushes-starve-the-daemon`.
- **Cost.** One more thread in a launcher with `--flush`, and a new exchange on the admin socket.
