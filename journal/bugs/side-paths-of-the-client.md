# Four calls skipped the duties of an ordinary call

Model testers found all four. Each test is in `tests/cases`.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With manual heartbeats, a long `pset_keep_wait` got the rank evicted | Calls to the launcher block on a socket of their own | A thread in such a call counts as life | `clients/wait-for-a-checkpoint-gets-the-rank-evicted` |
| A follower slept through a set that it had looked up | The quick path of `pset_lookup` noted no interest | It does, and tells the daemon at once | `clients/follower-sleeps-through-a-set-it-looked-up` |
| `pset_rebuild_any` waited at a component's meeting, or could return it | It resumed any standing arrival whose name had the prefix | It resumes only its own, and an offer's | `record/rebuild-any-waits-at-a-smaller-set` |
| Python ran no signal's handler during `keep_wait` | The call blocked in C | It blocks on another thread. Slices would ask for the flush again and again | `clients/python-wait-for-a-checkpoint-ignores-signals` |
