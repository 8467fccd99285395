# A far node that can send but not hear goes late (open)

- **Found by** a model tester of the core: after 5.9 to 9.9 s in 10 of 18 cuts, with round trips of 40 to 160 ms. Without latency it takes about 5 s, the process timeout.
- **Cause.** Not traced to the end. The node's own messages keep ending the watches on it. `Silence::update` also counts afresh for a node that is heard after a ride-through of silence, which may be the rest.
  The first guess was full TCP windows, but the simulator has none, and takes 6.9 s with round trips of 40 to 80 ms. No fix was tried.
- **Test.** `AFarNodeThatCannotHear…` in `tests/unit/sim/open_faults_test.cpp`, expected to fail. It passes without the latency, and with a cut both ways.
