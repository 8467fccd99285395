# What the Slurm script has to do itself

All of this was seen on Slurm 22.05, with six `slurmd` in namespaces.

## Leaving nothing, and keeping the history

The script used to copy the log in an exit trap on the first node, and left its folder on every node.

| Option | Outcome |
| --- | --- |
| A trap around the daemon on each node | Slurm kills the tasks of a node that is set down with no warning. And to clean up on SIGTERM the daemon must leave then, while the program may be writing its last checkpoint |
| A last `srun` from the batch script | No step starts once a job is cancelled, or without its first node |
| **`srun --task-epilog`** | It ran after a normal end, a cancel, SIGKILL and a node set down |

With the epilog the daemon can ignore SIGTERM. Every node copying its log would be 2,500 copies of one
file, so three do, and the newest stays. The launcher's own janitor dies with a node's other tasks, so
the epilog also removes its folder in `/dev/shm`.

The epilog can remove the folder before a starved `pset wait` has seen the end. So Slurm's status comes
from a second `pset wait`, on the saved log. That also keeps the job running until the history is there.

## The first node

We took it that Slurm requeues a job whose batch host fails, and the manual said so. With `--no-kill`
it does not: it removed the node, and the job ran on with no script and no output, and with nobody to
end it. The old tests never lost that node. Now the nodes that keep the history ask `squeue` every
10 s, and requeue the job. Letting it run on would lose no work, but all of its output.

## Word from the scheduler

`srun` prints a line for a node that Slurm has set down. It is no quicker than pset's own verdict on a
silent node, for which Slurm waits minutes. Its worth is that the node will never be back, so the script
retires it and does not only declare it dead. Without that, four nodes that lose two have no majority,
whatever spares they had. The MPI test does just that before it adds nodes.

## Slots

A job's nodes may have different numbers of tasks, and the components of a heterogeneous job usually
do. In place of parsing `SLURM_TASKS_PER_NODE`, the script starts every task. Each node's first becomes
the launcher, with its slots and first rank from `SLURM_GTIDS`, and the others exit.

## A restart beside `srun`

The aim was half of a fresh `srun`. The first single runs at 16 ranks gave 520 ms against 562 with
MPICH and 401 against 658 with Open MPI. pset reached `main` sooner, in 30 and 115 ms against 80 and
365, but `MPI_Init` took as long under both and was most of the time. The launcher's variables then cut
that. Over 16 and 64 ranks and both libraries a restart now takes 0.12 to 0.33 of plain `srun`. Given
the same variables, `srun` closes much of the gap: 0.22 to 0.55, the worst with MPICH at 64 ranks. The
machine was busy throughout.

## Input and output without the first node

`srun` runs on the first node and carries all output, so that node's loss dropped the rest. The choices were argued, not timed.

| Option | Why not, or why |
| --- | --- |
| `srun --output` to a file for each node | The job's own output file would be empty, or the script would poll thousands of files to fill it. Tasks that share a file also mix their lines |
| **A `tee` beside each task, into a file for each node** | Chosen at first. The usual output is as before, at the price of storing it twice. A task epilog waits for the `tee`, since Slurm kills what a task leaves |

Input had the same path, and never arrived, since bash gives a background `srun` none. The script copies it to the shared folder, where
nodes that are added later find it too.

A job that ends without its first node shows as CANCELLED, because only the batch script can give Slurm a status. A requeue just to
exit with it would queue for the whole allocation again.

## Output that bypasses `srun`

That design still sent a copy through `srun`. If its connection to one node breaks, `srun` kills the step on all nodes, in spite of `--no-kill`. Keepalive breaks it after a power cut.
The tests missed this, since their lost nodes closed their sockets. A step whose output goes to files is not killed. These choices were argued, not timed.

| Option | Why not, or why |
| --- | --- |
| Requeue after such an abort | It gives up a job that has spares |
| Every node appends to the job's output file | Appends from several clients of NFS overwrite each other |
| A third step that carries the output, and is started again | It can't start while a dead node is in the job, and it must know what it has sent |
| `tail -F` on the first node | It holds a descriptor for each node, and mixes lines that are half written |
| **The script reads what is new in each node's file** | Chosen. It opens at most 200 files a second, so output lags by 13 s on 2,550 nodes |

No rank can now wait for a silent `srun`. So the code that looked for blocked copiers is gone, with its guess at the kernel's name for a full pipe.

## Signals twice

Where Slurm signals every process, a rank gets its own copy and the launcher's. The script could read `ProctrackType` and silence the launcher,
but a warning that comes between two worlds would then be lost. The launcher now [finds out for itself](bugs/signal-to-every-process-comes-twice.md).
