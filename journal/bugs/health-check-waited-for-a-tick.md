# A health check's end waited for a tick

The launcher did not watch the check's socket, so a quiet spare node noticed its end up to 100 ms late. A check that killed its own
process group was noticed only at `--command-limit`. Now the socket wakes the launcher, and its closing is a failure.

With `--health-check true` and two ranks on 2 busy cores, a drain until the new ranks ran took 141 to 154 ms, and now takes 55 to 87 ms
(medians of 3, in four alternating jobs each). A restart in place gained nothing: 70 to 77 ms, and now 68 to 102 ms.
