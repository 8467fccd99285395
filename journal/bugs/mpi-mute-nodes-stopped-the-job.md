# Two live nodes that could not reach each other stopped the job

- **Found by** a test. The job stood until TCP gave up, after 15 minutes.
- **Cause.** Silent connections were looked at only in a rebuild, and no daemon had a reason to ask for one.
- **Fix.** The watcher reads TCP's count of unanswered tries twice a second. A connection that is silent for two process timeouts and a node timeout, while this node is in touch and no hold is on, is broken if the next try fails too. A node that is silent to all has been evicted long before, and a stopped peer's kernel still answers.
- **Cost.** A system call for each connection, twice a second. Such a silence of over 13 s now costs one node's ranks, though it might have passed.
- **Test.** `test_the_other_nodes_ranks_keep_their_memory[mute]`.
