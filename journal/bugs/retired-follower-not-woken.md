# A process that attached as its node was retired slept through its eviction

- **Showed.** Seeds 89052617, 89073616 and 89098033: "was not woken, though its rebuild is over". A process that followed sets learned of its eviction up to half a second late.
- **Cause.** The desk picked its own processes out of an entry by the node's present seat. A node has none once its retirement is applied, so an attach in that same entry was missed, and the process's departure looked like a stranger's.
- **Fix.** The desk counts every seat that is or was the node's, as it does for requests and news.
- **Test.** `RetiredFollower.IsWokenByItsEvictionThoughItAttachedInTheEntryThatRetiredItsNode`.
