# A 0 needs evidence

## The problem

Release 0.6.0 listed six ways in which a job got 0 although a command behind its wrapper had failed. Each earlier fix had added a guess about which failed command was the program,
and each guess left the next case open. The cases are of two kinds.

| Kind | Examples | Under MPICH 4.0, Open MPI 4.1 and 5.0 |
| --- | --- | --- |
| Nothing was computed | `cd no && ./model; echo done`; a Python or Perl script fails before it loads MPI or libpset; a static wrapper runs a static MPI that never calls the launcher | 0 |
| The program succeeded, and another step failed | A second Python fails at an import; a step is not on `PATH`; a second program gets SIGTERM; a detached shell starts a model later | 0 |

## What was tried

| Option | Lines | Outcome |
| --- | --- | --- |
| A 0 needs `MPI_Init` or libpset, or else a new flag | 24 | It closed the first kind. But `hostname`, `./model --version` and the PyTorch example all needed the flag. Not taken |
| After the program, a missing command, a failed redirection, a failed Python or a second program that was terminated gives 74 | 34 | It closed the second kind, but for what detaches. Nine tests of sound scripts got 74 after their whole run, and `./pre; other-tool; echo done` still got 0. Not taken |
| What has detached gets `--linger` after an MPI program too | 3 | It closed that case. An `ssh` master or a detached copy of the results was killed after 60 s, with 74. Not taken |
| Without `MPI_Init` or libpset, every command must be seen to succeed | About 200 | Taken |

Each case of the second kind has a sound twin that no launcher can tell from it: a plot that may fail, `nvidia-smi` on a node without GPUs, a monitor that `killall` ends, an agent.
The script chose to ignore that step, so its status is the answer. The manual states that once, the tests check it, and no further guess is to be added.

## The rule

The preloaded library already saw every `wait`. In a wrapper it now also tells of a child that has failed, and of one that has reaped children of its own. If that child never told of them, it was static or lacked the library.
`/proc` shows that only until the child is reaped, so the library first waits with `WNOWAIT`. It then reaps that very child: a first version waited anew for any, and so sometimes got one that it had not looked at. It leaves the first wait out in a program with a handler for SIGCHLD, which could take the child between the two waits.

The rule made four guesses needless: that a shell's failing Python is a program, that a forked shell which calls `strerror` has failed to redirect, that a complaint to `/dev/null` was expected,
and that an orphan's 126 or 127 belongs to every rank. The search of a file for the names of `exec` calls stays, since `env -u LD_PRELOAD hostname` hides nothing.

Three things do not count, since each failed a sound job:

- **SIGPIPE.** In `list | head` it is a race, so the job's status would be one too.
- **A fork without an exec, outside a shell.** Python's `multiprocessing` ends its workers with SIGTERM, and `subprocess` forks to find that a tool is missing. So too [a worker that runs the same executable](bugs/a-programs-workers-gave-it-74.md).
- **LeakSanitizer's helper,** which is reaped by a raw system call. Every program with AddressSanitizer looked like a static wrapper.

**The price.** A script without MPI that uses `if grep -q`, or a Python program whose `git rev-parse` or `os.system` fails, now needs `--trust-wrapper`. It still runs to its end, once. The PyTorch example gets 0 with no flag, with PyTorch 2.14.
