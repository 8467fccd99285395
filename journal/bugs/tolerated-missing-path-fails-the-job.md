# A tolerated missing path failed a sound job

- **Found by** a model tester.
- **Showed as** status 127 for `/opt/tool || true; ./model`.
- **Cause.** A file that a shell could not run counted as a failed program.
- **No fix is possible.** Take two runs. In one, `/opt/a || true; ./b` tries an optional tool and then runs the model. In the other, `/opt/a; ./b` misses the model and then runs an MPI step on old results. In both a child fails to run `/opt/a` and exits with 127, and `b` succeeds. The first needs 0, and the second must not get it.
- **What failed.** A later `MPI_Init` excused a path in the system's folders. That gave the second run 0, and is undone.
- **Cost.** The first run fails, and its message names `--trust-wrapper`, with which it gets 0.
- **Test.** `test_what_may_hide_a_failure_gives_0_only_if_the_wrapper_is_trusted`: `installed-model` and `system-tool`.
