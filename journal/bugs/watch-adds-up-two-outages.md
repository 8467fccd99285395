# One witness added up two short outages

- **Found by** the simulator's seed 7169413.
- **Showed as** the eviction of a node that was twice cut off for under 0.5 s, with a rest of 0.5 s.
- **Cause.** One witness could not reach the node during the rest either. The coordinator that had heard the node was gone, and its successor took the whole watch for a silence.
- **Fix.** A watch counts afresh from any Beat that does not name the node late.
- **Test.** `Paths.AWatchDoesNotAddUp…` in `tests/unit/sim`, seen to fail without the fix. **Cost:** none for a node that is really silent.
