# The drill's dead nodes went on repeating their last segments

- **Found by** a rehearsal of `machines/loaded.toml` with 30 silent nodes, of which about a third waited for the process timeout. Witnesses logged silences that ended after 0.2, 0.4, 0.8 and 1 s, which is TCP's back-off.
- **Cause.** [The last fix](drills-dead-node-acknowledges.md) dropped what came for a dead node's sockets, acknowledgements too. So its kernel repeated any segment that was under way, and each repeat was a sign of life. A node without power sends nothing.
- **Fix.** The drill also marks those sockets, and its firewall drops what they send. The same rehearsal then repaired 15 silent nodes in 825 ms at most. The daemons are unchanged.
- **Test.** `Firewall.DropsWhatDeafSocketsSendOnASharedNetwork` checks only the rule. A drill of ten nodes on loopback passed without the fix too, so the effect was seen only in that rehearsal.
