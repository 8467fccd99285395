# PMI-2, libpmi, and rank 0's address

**Problem.** Cray MPICH, and Intel MPI or MVAPICH as Slurm sites set them up, don't speak PMI-1 on a socket. They call a
`libpmi` or `libpmi2`, which looks for the site's own process manager.

**Read:** Slurm's `pmi2_api.c`, MPICH's `pmi_wire.c` and `mpir_pmi2.inc`, Flux's `pmi2.c`, and its threads on Perlmutter.
Cray MPICH passes no job id to `PMI2_KVS_Get`, and waits for node attributes. The tests' `pmi_rank.c` does both.

| Question | Choice |
| --- | --- |
| Two libraries or one | One file under both names, so a program that links both has one connection. It speaks PMI-2, in which the server holds a request for a node attribute until it can answer. |
| How ranks find it | `LD_LIBRARY_PATH`. A preload would replace MPICH's own `PMI_*` functions. A link in `/dev/shm` would spare a file server the look-ups, but another user could make that folder once it is removed. |
| Which protocol a request is in | Each shows it by its first bytes. A mode for each connection would choke on the lines that `pset-preload.so` writes to the same socket. |
| Rank 0's port | Drawn from the world's stamp, below the ephemeral range. Reserving one would put a fence before every world's start. If it is taken, the program fails, and only a restarted world is retried. |

## Tried

Four ranks on two pretend nodes, once to the end and once with `MPI_Abort(42)`. All are conda-forge's builds.

| Library | Way | Result |
| --- | --- | --- |
| Intel MPI 2021.17 | Its own PMI-1; our `libpmi`; our `libpmi2` | Right |
| MVAPICH 4.1 | PMI-1; PMI-2 | Right |
| MPICH 5.0.2 | PMI-1 | Right |
| MPICH 5.0.2 | PMI-2 | `MPI_Init` fails, as it does under its own `mpiexec` |

`examples/train.py` ran on PyTorch 2.14.1 with gloo. After the loss of rank 0's node it went on from step 500, and its weights
had the same sum as without a fault, to the last digit.

## Wrong guesses

- **An abort's `exitcode` field can be believed.** MVAPICH sends -1 over PMI-2, and the job ended with 255. `PMI2_Abort` takes no
  status, so it is read from the message's text.
- **A client's version tells how long a value it bears.** All four libraries say 1.1. Old ones take the offered length on trust.
- **Hydra's 1,024 bytes will do for all.** MPICH 5 then puts its address of 4,924 bytes as ten values, each of which its peers ask for.
  So 65,536 is offered only to a program that `ldd` shows to have a recent MPICH.
