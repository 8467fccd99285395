# Deaths that no supervisor reported gave the job 0

Found by a model that had not written [the rule](../one-status.md). Each test is in `test_job_status.py`, `test_task_wrappers.py` or `test_copied_log_status.py`.

| Showed as | Fix | Test |
| --- | --- | --- |
| `./model \| tee` hid a failure before Linux 6.15, and on any kernel while the daemon was down | Wrappers report their children, through `pset-exits.so`. The supervisor adopts orphans | `…_without_pidfds`, `test_a_pipe_hides_no_death…` |
| A static wrapper hid a death while the daemon was down | The supervisor has a pidfd too | `test_a_pipe_hides_no_death…[task-static]` |
| It hid every failure before Linux 6.15 | Each process tells of its own start and exit. A program that goes without a word gives 74 | `test_a_static_wrapper_hides_no_failure…` |
| That 74 was false after `quick_exit` or `syscall(SYS_exit_group)` | The library stands in front of both; of `syscall` only on x86-64 | `test_a_raw_exit_with_0…`, `test_an_exit_without_handlers…` |
| It was false for every Go program, whose runtime exits by an instruction of its own | A program that exports `crosscall2` promises no word, so its wrapper's status counts | `test_an_exit_without_the_c_library…` |
| With nothing preloaded, `exit(3)` after the end gave 0 | libpset reports it from an exit handler. A 0 from there is not believed, since later handlers can still die | `test_a_failure_is_seen_without_pidfds…` |
| Failures hid behind `system()` and `pclose()`, which give no child's id | The child has told of its start, and named its parent | `test_the_c_library_hides_no_programs_status` |
| SIGTERM to everything took the daemons away before the tasks' end was logged | They stay while the log awaits a task's report, from a node that has answered within 15 s | `…_though_everything_is_signalled` |
| A task died while its daemon was down, and another came back | Each supervisor keeps a memo of all on its node, for the next daemon | `…_beside_one_that_returns` |
| A new task, as of a requeued script, passed for a dead one that had come back | One without a memo vouches for nobody | `test_a_new_task_does_not_vouch…` |
| A wrapped program outlived its killed task, and failed after the end | The daemon keeps a dead supervisor's stake while its processes are members | `…_outlives_its_task…` |
| A truncated log passed for whole if the lock file was copied too | The lock holds its own inode's number | `test_no_cut_of_a_copied_log…` |

The rule also failed two sound cases: all ranks running `pset end` at once, and `pset log` on a whole copy from tmpfs.

**Rejected, by reasoning.** The launcher's whole preload would speak to `srun`'s PMI socket. A count of supervisors in the log costs an entry for each
rank. A file for each is lost with an emptied disk.

## What stands

**Before Linux 6.15, neither the program nor its parent has the preloaded library, and the wrapper drops the status.** The kernel tells only the parent.
A kill and a sound `_exit(0)` both run no code of libpset's, and close the same descriptors, so no rule can give one 0 and the other not.
To fail both would fail every sound job behind such a wrapper. `/proc` shows a zombie's status only until the waiting parent reaps it.
`ptrace` would keep debuggers out, and process events and accounting need privilege.

**A Go program is in that case behind any static wrapper.** Its success, its failure and its kill are all silent. The choice is between 74 for every sound run, even behind a wrapper that
passes the status on, and the wrapper's 0 for a failure that the wrapper has dropped. It gets the second, as under `srun`.

**Another program that exits by its own instruction gets a false 74** there. Nothing in its file says that it will, and its end is that of a C program which is killed while it writes results.

| Also weighed, by reasoning | Why not |
| --- | --- |
| Trace one idle thread, whose end has the whole process's status | A debugger can't attach to that thread, so every program in a container would pay |
| Have seccomp tell of `exit_group` | It needs Linux 5.0 and `no_new_privs`, which breaks setuid helpers |
| Fork in the library's constructor, and report as the parent | The wrapper's signals and limits would go to another process than the program |
