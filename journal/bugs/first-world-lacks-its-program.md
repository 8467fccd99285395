# One node without the program's libraries ended the job in its first world

- **Cause.** The first world was never tried again, since [a second run can skip a mistyped step](second-run-skips-a-mistyped-step.md).
- **Fix.** The node is swapped if the fault can't be a step's: the command could not be run, `ldd` misses one of its libraries, or the `--wrapped` file is gone. A wrapper may set the search path itself, so a library of that file counts only if the loader has also given up on an MPI program.
- **Not taken.** Asking whether the other nodes have reached `MPI_Init`. They also do when only rank 0 has the mistyped step, and the rule is safe without it.
- **Cost.** A library that is missing everywhere is tried on spares, up to `--max-crashes` times, before the job gets 127.
- **Left.** A library that is missing behind a wrapper without `--wrapped`, where the program may be one step of several. The MPI library's first ranks have [their own fix](first-block-lacks-its-program.md).
- **Tests.** Those of `test_launch_first_start.py`.
