# One verdict for each rank

Five sources tell of a rank: its warden, the preloaded library, PMI, pidfds and `/proc`. They overwrote a few flags that described
one program, and three classes drew conclusions from those. Each new kind of wrapper needed another branch.

Now `RankProgram` only gathers a record for each process, and `judge()` is a pure function of those records, for both kinds of world.
The first failure is the rank's, and 0 needs a known clean end of every program.

## Twins

[The earlier rule](the-launchers-rules.md#what-cant-be-told-from-outside) gave 0 where two runs look alike. Now the job fails and names
`--trust-wrapper`, since a false failure is seen and mended once, while a false 0 lets a workflow go on without results.

| Run that must fail | Its sound twin, which needs the flag |
| --- | --- |
| `./model; ./post`, where the model fails before `MPI_Init` | A trial run that may fail, and then the real one |
| `/opt/model; ./post`, where the model is missing | `/opt/tool \|\| true; ./model`. The `\|\|` makes no system call |
| `./ocean & ./ice; wait`, where `ice` fails before `MPI_Init` | `./model & ./dump \|\| echo not yet; wait`, where `dump` has MPI calls |
| `./model >no/folder/log; echo done` | The same with an optional input, whose error it does not silence |
| `./model && ./post`, where `post` has a static MPI that ignores the launcher | A static tool that has MPI and never starts it |
| A static wrapper that drops a failure, where no rank calls `MPI_Init` | One that passes on its child's success |
| `setsid sh -c 'sleep 600; ./model' &` | A detached monitor, in a job without MPI |
| A kill behind a static wrapper, before Linux 6.15 | A Go program's exit there |

These still get the wrapper's status, since their twins are everyday jobs.

| Run that should fail | Its twin |
| --- | --- |
| A Python wrapper catches the error for a missing model | PyTorch probing for `nvcc` |
| `./model; ./post`, where the model is missing from `PATH`, and `post` runs MPI | `module load x; ./model` on a node without modules |
| `./model; ./post`, where the model's static MPI ignores the launcher | `./model --version; ./model` with a static MPI |
| `./pre; setsid sh -c 'sleep 600; ./model' &`, where `pre` runs MPI | The same with a copy of the results in the model's place, which the manual lets run on. Until the sleep ends, only the text of a script differs |
| A shell runs a stripped static wrapper, whose child has a static MPI, ignores the launcher and is gone between two looks | A shell runs a static tool with a harmless child. No code of pset's runs in either process, and both exit with 0 |
| `./pre; ./model >no/folder/log; echo done`, where `pre` runs MPI | A tolerated redirection after the model. The shell never shows the command |
| In bash, `step >no/log; echo done`, where the function or group would have run the model | The same where it would only have printed a line. Bash forks nothing, and never looks into it |
| `cd no && ./model; echo done` | `cd no && rm -f old; echo done` |
| A script fails before it loads MPI, behind a wrapper that drops its status | A job without MPI that tolerates a failed `grep` |

`--wrapped` tells the twins apart where no MPI program runs at all: the job then gets 74.

## What failed

- **Failing every world without MPI** would break `pset launch -- hostname` and PyTorch. Not built.
- **Judging only the last caller of `MPI_Init`.** The crossed system test showed a program that left MPI with 0, hidden by the next one's start. Each caller now needs a finalization of its own.
- **Telling helpers by a look at their parent.** A launcher that lags finds the parent gone. The order of the reports decides instead: what began before a caller's last word was its helper.
- **Giving the status of `system()` to whichever program had gone.** That was once the very program that had called it.
- **Counting every shell's missing command, and every command without the library.** A model tester showed that this failed `os.system("/opt/tool")` and `env -u LD_PRELOAD hostname`. A program's own `sh -c` no longer counts, and only what has MPI or can start another program makes pset blind.
- **Letting a later `MPI_Init` excuse a missing path.** It hid a missing `./model`. Excusing only the system's folders still hid an installed one.
- **Counting every failed command of a task without libpset.** A model tester showed that this failed `if grep -q`.
