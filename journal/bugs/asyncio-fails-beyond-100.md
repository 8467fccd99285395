# asyncio failed beyond 100 processes on a node

- **Found by** a model tester.
- **Showed as** `EINVAL` from `add_reader`.
- **Cause.** The binding wrapped the library's epoll in a second one. Linux allows one file 100 paths of that depth.
- **Fix.** The wrapper is deleted. Once the descriptor has been given out, blocking calls wait for its edges and never clear it.
- **Then at 500.** Linux allows that many paths at the remaining depth, in any language. So the daemon has a bell for each 100 connections.
- **Cost.** One descriptor, and one write at each wake-up, for each further 100.
- **Tests.** `test_every_process_of_a_node_can_use_an_event_loop`.
