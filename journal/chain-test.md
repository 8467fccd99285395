# A test for chains of jobs

## The problem

Model testers found that release 0.7.0 lost committed checkpoints in plain use, as when ranks seal and exit with 75 at a time limit.
`tests/mpi/flush-chains` had passed all the while. It forbade only going back behind a checkpoint that was *reported as flushed*, so a flush that never began passed.
Its model had no handler, it ran under `pset run` with `--grace=1s` and `--flush-keep=20`, and it never gave `--after`.

A model tester who fixed none of those bugs rewrote it.

## What a seed draws

| Part | Choices |
| --- | --- |
| The job | One world on three nodes, one on a single node, one with the MPI library, or three members of unequal length. Members may have a union or a set that spans them, a service, and a driver that starts one of them. |
| The program at SIGTERM | It dies, or seals and exits with 75. One of its ranks may be slow, or hang. It may run behind a wrapper, which may trap the signal. |
| The flags | Those that the Slurm script gives, which the test reads from that script. Flushes mostly have their defaults. The folder may have the manual's quota. |
| Two faults in each job | A crash; a lost node, spare or coordinator; a daemon's restart; a pause; an emptied `/dev/shm`; a planned drain; a rejection; a seal that one rank leaves out; a folder that hangs or is full for up to 4 s. Half strike at an open flush, a world's last exit or the job's ending. |
| Each job's ending | A warning; `pset end`; a power cut, which frozen flushers may outlive; or SIGTERM, with SIGKILL after 0.2 s or 20 s. The third job finishes. |

`flush-chains --help` lists the checks. They read only the ranks' records, the faults, the statuses and the folder. `tests/system/test_chain_oracle.py` forges a history for each way to fail, and for each excuse.

## Choices

- **The oracle is apart from the player.** The old script raised its failures where it waited, so no check could be tried on forged records. Now the player only gives up, and a chain that has stopped with no finding fails as the rig's fault.
- **The model runs until it is told to finish.** The old one idled short of a fixed last step, and so had nothing to commit in late jobs. The oracle computes the result for any number of steps, which also saves a run without faults.
- **A last seal counts as committed although no rank hears so.** The manual's handler exits right after its seal. That seal is owed if every rank made it and the world had got over all faults. Seed 31 lost only that one checkpoint in 0.7.0.
- **A kill excuses a commit if it leaves under 12 s.** A flush of the model takes about 0.2 s on busy cores. The wide margin keeps the test steady, and every loss in 0.7.0 was of a flush that never began or was never retried.
- **A job has 50 s to end,** since the Slurm script now gives ranks a grace of 30 s. The runs on 0.7.0 had 30 s, against a grace of a day.
- **The node timeout is 2 s,** except under Slurm, since the test forbids evictions and shares its cores.

## Wrong guesses

The first 42 seeds gave 30 failures on 0.7.0. Each was read, and these were the test's own mistakes:

- After a rejection the oracle asked for the commit before the spoiled one. Memory holds only the last commit, so the world rightly goes back to the disk.
- A job may get 74 if a node is lost as it finishes. The manual says so.
- A wrapper around a program with the MPI library needs `--wrapped`, and a rank of such a program that exits after a warning is only replaced.

One mistake hid a bug. An early crash excused every later restart of that world, so seed 1188 passed though a finished node's loss ran it again. A fault now counts only until the world has got over it.

## What it finds in 0.7.0

Each seed ran three times against commit 76b54be5, eight at a time on three cores, and failed in the same way all three times.

| The mistake in 0.7.0 | Seed | What happens | Check |
| --- | --- | --- | --- |
| The last flush is the last step of an exit, and gets one try. | 559 | One rank hangs at a time limit, and nothing is flushed in 20 s. | `loss` |
| | 22 | The folder is full for a moment as the job finishes. | `loss`, `status` |
| The log does not know that the allocation is ending. | 370, 702 | All ranks seal and exit with 75, and the flush is skipped. | `loss` |
| The next run gets a shortened layout. | 109, 374 | The world that a finished driver started never runs again. | `stall` |
| A world depends on things outside itself. | 5, 268 | Once a member has finished, the others' checkpoints are refused with 2. | `status` |
| Launchers guess a world's end. | 1154, 1916 | The coordinator's node is lost after its ranks have finished, and the world runs again. | `restart` |
| Waits end by `--grace`. | 35, 253 | A service that ignores SIGTERM holds the job for a day. | `stall` |
| Only a success cleans the folder. | 14, 200 | A flush that a power cut has killed fills the quota for good. | `loss` |

Under `--slurm`, seed 370 lost its checkpoints in the same way, and seed 7 ran a finished member again after a power cut.

## After the first fixes

These runs were of the commit "Log a warning or a 75 when it happens, and end waits that can't succeed", on three busy cores.

| Run | Result |
| --- | --- |
| 13 of the seeds above, without 253 | 12 passed. Seed 370 had no final status 3 s after its launchers had left, and the test then gave up. It now waits for that status, and asks the log as the Slurm script does. That seed then passed twice. Why the status was late is not known. |
| The unused seeds 3001 to 3040 | All passed. |
| The unused seeds 3041 to 3072 | 29 passed, and one was cut off by the run's time limit. In seed 3061, ranks with the MPI library waited in `exit(75)` for one that hung, so nothing asked for a requeue. In seed 3072, a warning came just after a world had lost its only node, and its next ranks never got it. Neither was repeated. |
| Six seeds under `--slurm` | Seeds 9, 370 and 3002 passed. Seeds 7, 3001 and 3003 ran a finished member again after a power cut, since the script had saved no log. |
| Four ensembles whose first job ran on 0.7.0 | Two passed. The other two took over 15 s to resume while six Slurm clusters started on the same cores, and the test gave up. Both passed afterwards. |

## What it does not cover

- It damages no checkpoint, and has no file system that caches names.
- No node is cut off while it lives. `ensemble-storms` and `launch-trials` do that.
- Without `--slurm`, a job counts as requeued if it gets 75, or if its log asks for that at a time limit. The script's own part needs `--slurm`.
- With `--slurm` there is no quota. A job with a time limit loses its nodes only at that limit, since Slurm refuses to move the limit of a job that has lost one.
