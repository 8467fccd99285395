# A sound program's workers gave it 74

- **Showed.** A Python program without MPI used a pool of `multiprocessing`, which ends its workers with SIGTERM. It often got 74 with the method `spawn`, and could with `fork` too.
- **Cause.** A spawned worker has execed, so it counted as a command. A forked one did if it died between the two waits of a `waitpid` with `WNOHANG`, since it was then reaped unexamined.
- **Fix.** If the first wait finds nothing, there is no second. Outside a shell, a child that runs its parent's executable has not failed if it dies of that parent's SIGTERM.
- **Not taken.** Excusing every child that its parent ends. A driver that gives up on its model after a time limit does that too.
- **Tests.** `test_sound_commands_need_no_flag[spawned]` and `[polled]`; `test_a_failed_command_is_not_hidden_where_no_program_shows[terminated]`.
