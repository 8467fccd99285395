# With `--keep`, a large `ulimit -s` and a `ulimit -v` killed the launchers

- **Found by** a model tester, with 1 GB and 8 GB and no fault.
- **Cause.** Each thread reserved the whole stack limit, and up to 64 MiB of heap.
- **Fix.** The launcher's threads have stacks of 2 MiB and share four heaps. Ranks keep the user's limits.
- **Cost.** None measured.
- **Test.** `test_threads_fit_beside_a_large_stack_limit`.
- **Left.** A launcher that can get no thread at all exits, and a spare takes over.
