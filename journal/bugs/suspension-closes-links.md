# A pause behind a firewall closed the only links

- **Found by** a model tester: after a suspension of 12 s, live nodes were evicted or had no quorum.
- **Cause.** A link's idleness counted the daemon's own stall, so it closed sound links as it woke, and could open no others. A node whose coordinator paused also let its links to it go idle.
- **Fix.** Idleness counts afresh after a stall. A daemon without Beats keeps asking its last parent for them.
- **Cost.** One ping for each such daemon in each election timeout.
- **Tests.** `test_firewalls.py`.
