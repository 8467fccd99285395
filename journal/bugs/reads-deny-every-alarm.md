# Reads denied a set every alarm

A set gets no alarm if a member was given its last version before meeting on it. Without an alarm, some member's 'latest' nearly always comes on the new version first,
so a busy job never had one again. With an alarm, any read by a member that had already arrived ended the wait. No answer was wrong, but every repair took two rounds.

Now only a call that could keep its caller from the meeting counts. [The repair at peak](../repair-at-peak.md) has the gain.
