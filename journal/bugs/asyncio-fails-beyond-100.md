# asyncio failed beyond 100 processes on a node

- **Found by** a model tester.
- **Showed as** `EINVAL` from `add_reader`.
- **Cause.** The binding wrapped the library's epoll in a second one. Linux allows one file 100 paths of that depth.
- **Fix.** The wrapper is deleted. Once the descriptor has been given out, blocking calls wait for its edges and never clear it.
- **Left.** Linux allows 500 paths at the remaining depth, in any language, and such a blocking call is one of them.
- **Cost.** None.
- **Tests.** `test_every_process_of_a_node_can_use_an_event_loop`.
