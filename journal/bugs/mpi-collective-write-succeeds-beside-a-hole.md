# A collective write succeeded without another rank's part

- **Cause.** Each rank writes its own part, and heard nothing of the others.
- **Fix.** Each such write ends in a barrier.
- **Cost.** The nonblocking and split forms write before they return, since their barrier must begin in the program's order.
- **Test.** `test_a_collective_write_succeeds_only_with_every_ranks_part`, seen to fail on 0.4.0.
