# Long messages on slow links

An entry or a part of a snapshot may take seconds on a slow link, and a Beat that waits behind it makes a live node look dead.
[The protocol](../docs/protocol.md#long-messages) has the design. These are its exact rules in release 0.5.0.

- A link is given a piece when it has sent the last, and while the node's own queue holds under 32 KiB of them. For the sake of a queue in the switch, a link also
  waits for its acknowledgements while more is on its way, over all links, than has arrived in the last 50 ms. After a broken link, the next goes on from what was acknowledged.
- Each piece names the message's *topic*, such as the entry's index. A sender queues no second copy of a topic, and a daemon pulls nothing that is arriving.
  Replies and pulls say what their sender has committed, and such entries are taken out of the queue to it.
- A path may lose long packets and pass short ones, as with a wrong MTU. So a link that stalls with more than 536 bytes on their way is replaced by one with segments of that size,
  which takes about 0.7 s. That one serves until it is idle, or stalls too. If a firewall lets no new link open, and three retries fail while the peer is heard,
  the sender resets the link, and for 2 s accepts calls with such segments.
- Beats overtake entries, so a daemon that is behind pulls nothing while waves bring it the next entries and gain on the log. Meanwhile it asks for history only
  every four election timeouts. It keeps up to 8 MiB of entries that come beyond a gap, and so pulls only the gap.
- A daemon whose next entry is arriving is not stuck behind the log, and joins no early election. Until that entry is committed, the same holds for those below it in the tree.
- A daemon that is behind a snapshot keeps the parts that it has while its peer is slow, and goes on with any peer that has the same snapshot.
  One with an empty log knows no seat, so its parent reports it alive while the parts arrive, if a program is connected to it. A restarted one's time to be admitted runs from when it has caught up with its first beat.
