# Deaths that no supervisor reported gave the job 0

Found by a model that had not written [the rule](../one-status.md). Each test is in `test_job_status.py`.

| Showed as | Fix | Test |
| --- | --- | --- |
| `./model \| tee` hid a failure before Linux 6.15, and on any kernel while the daemon was down | Wrappers report their children, through `pset-exits.so`. The supervisor adopts orphans | `…_without_pidfds`, `test_a_pipe_hides_no_death…` |
| A task died while its daemon was down, and another came back | Each supervisor keeps a memo of all on its node, for the next daemon | `…_beside_one_that_returns` |
| A new task, as of a requeued script, passed for a dead one that had come back | One without a memo vouches for nobody | `test_a_new_task_does_not_vouch…` |
| A wrapped program outlived its killed task, and failed after the end | The daemon keeps a dead supervisor's stake while its processes are members | `…_outlives_its_task…` |
| A truncated log passed for whole if the lock file was copied too | The lock holds its own inode's number | `test_no_cut_of_a_copied_log…` |

The rule also failed two sound cases: all ranks running `pset end` at once, and `pset log` on a whole copy from tmpfs.

**Rejected, by reasoning.** The launcher's whole preload would speak to `srun`'s PMI socket. A count of supervisors in the log costs an entry for each
rank. A file for each is lost with an emptied disk.

## What stands

- **A static wrapper that drops the status,** with no pidfd to ask. Only the parent is told. The program could report its own exit, but one that exits by a raw
  system call, as Go's do, would pass for killed. `ptrace` would keep debuggers out, and the kernel's process events need privilege.
  On Linux 6.15 a pidfd in the supervisor would cover a daemon's absence; that was not built.
- **The order of two failures within a clock's small lead.** No exchange of messages finds a lead to better than the round trip's asymmetry, so some such limit is unavoidable.
  Ours is wider: two round trips and 1 ms, and any lead in a coordinator's first eight beats. A timed request from each node could narrow it, and was not built. The status is still a real failure's, and never 0.
