# Who the program is, and what a rank leaves running

## The problem

The launcher guessed from `/proc` which leftovers were filters, who wanted a signal, and whether a status meant a signal.
Each guess lost something: background copies with status 0, warnings, and jobs whose killed rank passed for a failure.
[Two rules](../docs/launch.md#the-rules) replace the guesses. They need three facts that `/proc` lacks, so the preloaded library now
goes into every process of a rank, and reports them on a datagram socket.

## How the program died

Only its parent is told, and that is the user's wrapper.

| Option | Outcome |
| --- | --- |
| Read the wrapper's status | What we had. `./model; echo done` hides a kill, and Intel Fortran's 151 passes for SIGURG |
| A pidfd's exit information | Needs a far newer kernel than 4.18, so it is a second path. Added later, for a wrapper without the library |
| ptrace | Shuts out debuggers. Not built |
| The wrapper's `wait` reports each bad status | **Chosen.** Exact, immediate, and on any kernel, so `pidfd_open` went too |
| The program reports `exit` | **Chosen too,** for `system()` and for wrappers without the library. A death with no word from either is a crash by an unknown signal |

A zombie's status is read from `/proc`, and an orphan's comes from the warden.

Before `MPI_Init` nobody has called it, yet `./model | tee log` must not give 0. So a process whose *executable* has MPI calls stands in, and is judged only
when the rank ends without an `MPI_Init`. A tool that merely loads MPI through a library does not, and a trial run that is followed by the real one does not count.
A status of 128 + *n* is a signal only for a rank without MPI, and only if signal *n* really killed one of its processes.

A failure is reported once its rank's process group is empty, or after `--linger`, since the message may still be inside a `tee`.
Sparing that group during the kill was rejected: it would write on while its world was replaced.

## Whose handler it is

A handler is a library's if it lies in `libmpi*`, or also handles SIGILL. The second test covers gfortran, linked either way, and bash's trap on EXIT, whose memory we used to read.
"Any shared library's" would be wrong for Python.

Wrong guess: that a static MPICH sets its handler between its first PMI request and its first barrier. `strace` shows it just *before* the request, where it looks like the program's own.
So there a warning goes to the handler, and is given once more if the program replaces that after the barrier.

## The wrong size

`env -i` would drop the library with the PMI variables, so `exec` puts it back. A program that loads MPI by its handle, as with ctypes, is caught at its exit.

## What can't be told from outside

[Several of these answers have since changed](one-verdict.md).
Each line has two runs that look the same to the launcher, and need different answers. A second reader agreed, but for three parts. A kill behind `system()` and a static MPI
under `env -i` could be told, and now are. So is [a model that can't be loaded](bugs/unloadable-model-gives-0.md). [The rest are argued here](bugs/limits-of-the-launcher.md).

| Case | Its twin | The answer |
| --- | --- | --- |
| `./model; echo done`, where the model is missing, or is Python and dies before it imports MPI, on every rank | A script without MPI that tolerates a failed tool | The wrapper's status, as under `mpiexec`. If any rank does reach MPI, the job ends with 1 |
| `./model --check \|\| true` in a job that never calls `MPI_Init` | `./model; echo done` | The model's failure |
| `setsid sh -c 'sleep 5; ./model' &` | A detached monitor | Left alone, once 1 s has shown no MPI executable. The model then finds no launcher |
| A kill after `MPI_Finalize`, behind a wrapper that neither reports nor passes it on | An exit by a bare system call, as in Go | The wrapper's status |
| A static MPI that ignores the launcher | One that has not reached `MPI_Init` | The call is inside the executable, and does nothing outside it. The job ends with 1 only later |
| A wholly static program's handler | Its MPI's | No library can be loaded, so any handler gets the warning |
| A tool with a handler, as `rsync`, that runs before the program | A program without MPI behind a shell | It gets the warning, and so does the program later |

## Numbers

The launcher started one rank in each turn of its loop, and a turn takes time for each slot. It now starts ranks for 50 ms in a turn.
Ranks share the warden's session, so none can gain a terminal, and no process has to hold one.
CPU time until the last rank of one node runs, in ms; two runs each on three busy cores:

| Slots | Launcher, 0.4.0 | Now | Warden, 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| 256 | 166, 199 | 94, 101 | 211, 224 | 103, 110 |
| 512 | 545, 495 | 218, 180 | 640, 567 | 233, 199 |
| 1,024 | 1,678, 1,352 | 501, 418 | 1,573, 1,206 | 551, 465 |

**The code did not shrink.** About 1,000 lines of `src/launch` went and 1,500 came, of which 520 are the preloaded reports.
The estimate of a saving had counted only what goes. A version with only the `MPI_Init` and `exit` reports would leave `env -i`, early deaths and early warnings wrong.
