# A newcomer's ensemble

A model played an engineer who has only the manual. It unpacked the `.deb` into a prefix, built one project with `find_package` and one with
FetchContent, and wrote a small MPI model that seals a checkpoint every ten steps. All runs were on one loaded machine, with Open MPI 4.1 unless said otherwise.

## What worked

The first job gave its published checksum from the package, and from FetchContent with MPICH. These examples of 0.6.0 ran unchanged against the package:
`one_loop` in C and Fortran, `elastic_workers.py`, `coupled`, `in_memory.f90` and `tidewater`. Those that need the MPI library were not tried, since its build is optional.

The ensemble had three members of two ranks, with `--keep` and `--flush`. Every member of the layout that finished had the result of its faultless run after:

- a lost node, with a spare and without one;
- another member's `MPI_Abort`, beside a service and two members from `pset start`;
- its own rejection of a checkpoint, and a tar file that had been cut short;
- SIGTERM, `pset end` or SIGKILL for the whole job, and then a run with `--after`;
- a resumed layout with more copies, fewer copies or other ranks, and a job with too few slots for all members at once.

About 45 mistaken layouts and flags were tried. A byte order mark and CRLF are read. UTF-16, curly quotes, misspelt keys and odd names are refused with the file's name and, but for UTF-16, the line.

## What stopped or misled

| What happened | Now |
| --- | --- |
| `--program member=...` was ignored for the copies of `member`, and so was `--program post=...` for a world from `--like post`. Another program ran, and gave 0. | [Fixed](bugs/a-worlds-copies-ran-another-program.md). |
| Two runs after a power cut, `pset run` called its own link foreign, and refused to start. | [Fixed](bugs/a-launchers-link-was-called-foreign.md). |
| From FetchContent, the first job died with `OPAL ERROR: Unreachable`. | `PSET_PMIX` is on if libpmix is found, and a build without it refuses an Open MPI program. |
| `pset status` said for ever that a spare was about to take the ranks of a world that was too large. | It says that the spares are too few. |
| With `--chdir`, a script that was not executable was called missing. | The error is about the file in the launcher's folder. |
| `spares` or `end` at the layout's end was an unknown key. | The message says that it belongs at the top. |
| After the job, `pset kept` advised `pset up`. | It also names `--in`. |
| `--progress-limit` kept restarting a service, which has no checkpoints. | The examples give such worlds `progress_limit = "0s"`. An exemption for all services would leave a hung I/O server unseen. |

## Left as it is

- When a world loses rank 0's node and goes on at a node that had none of its ranks, the restart's message does not name the lost node. That launcher has
  never seen the earlier version, and a lookup would delay the start for the sake of a message. The line now points to `pset log NAME`.
- Going from 100 copies to 101 renames `m.00` to `m.000`, so a resumed job finds no checkpoints and says so. Names of a fixed width would sort `m.100` before `m.11`. The manual warns of it.
- At a job's end an idle launcher may leave before another node's last seal, whose launcher then says that it has no second copy. In both runs that showed this, the checkpoint reached the disk.
- A `--program` whose name no world has is accepted, since `pset start` may ask for it. A misspelt name therefore runs the command after `--`.
