# Where a copy's CPU goes, and timing a flush

## The problem

On a quiet machine with 32 cores, `tests/mpi/keep-figures` gave the launchers 4.0 to 4.6 s of CPU for a GB. Release 0.6.0 took 3.0 to 3.2 in clear, and the goal is 2.2.
A restore after a crash took 233 to 334 ms, against a goal of 220. **Nothing that was tried gained without a cost, so the code is as it was.**

All figures below are from 8 cores of a heavily loaded virtual machine (AMD EPYC, Linux 7.3, OpenSSL 3.0), with one file of 128 MiB for each node. Their wall times are only hints.

## What the profile shows

With four nodes on those 8 cores, copies took 2.4 to 3.0 s for a GB in five jobs, and 0.6.0 took 2.7 to 2.9 in four. So encryption is not the cause of the difference.
With `--nodes 1`, each of a copy's eight threads can have a core. `perf record -e cpu-clock -g` then divided one job's 3.2 s like this:

| Step | s for a GB |
| --- | --- |
| Encrypting and decrypting | 0.59 |
| Writing to new pages | 0.56 |
| Reading the sealed file | 0.44 |
| Sending, with the pretend network's bridge | 0.44 |
| Freeing the two older copies | 0.37 |
| Spinning on the lock of the file that four streams write | 0.32 |
| Receiving | 0.18 |
| `poll` | 0.08 |
| Hashing | 0.07 |
| Page faults and all else | 0.17 |

No byte is read, hashed or copied twice. Only the spinning is waste, and 0.6.0 had none, since it gave a file one stream.
Spinning needs threads that run at the same time, so it is the likely cause of the quiet machine's figure. That machine has not been profiled.

## What failed

Each change was timed by itself with `--nodes 1`, in turns with the unchanged code. The figures are medians.

| Change | Jobs | CPU, unchanged and changed | Until safe, in ms | Why it was left out |
| --- | --- | --- | --- | --- |
| At most two streams for a file (commit 30185d20) | 5; 6; 4 | 3.35, 2.87; 3.32, 2.92; 2.90, 2.82 | 228, 269; 251, 276; 257, 312 | It saves 3% to 14% of the CPU, and a checkpoint is safe 10% to 21% later. With four nodes, one pair of jobs showed no saving. |
| One stream | 2 | 3.15, 2.78 | 243, 369 | It takes half as long again. |
| A mutex for each file, so that streams sleep | 5 | 3.35, 3.18 | 228, 262 | The saving is within the noise, and the copy is slower. |
| Writing through a mapping, which takes no lock on the file | 4 | 2.90, 3.23 | 257, 285 | It costs more. |
| `fallocate` for each span | 2 | 3.15, 3.73 | 243, 282 | It costs more. |
| Trying the socket before `poll` | 2 | 3.15, 3.30 | 243, 255 | It gains nothing. |
| No pacing | 2 | 3.15, 3.56 | 243, 267 | It gains nothing. |
| `/dev/shm` mounted with `huge=within_size` | 5 | 3.35, 3.38 | 228, 124 | That is a site's choice. Reading and freeing become cheap, but here writing became dearer. |

## A restore after a crash

`keep-figures` now also prints `crash_started_ms`, the time until all ranks have MPI. In one job that was 169 ms, where a restart without `--keep` took 57 and the whole restore 281.
So 112 ms are the program's own read into new memory. The other 112 include the old ranks' exit and the check of every byte, which reads each file once and ends before any rank starts.
Checking while the ranks start would hide some of that, but a rank could then read a damaged file. It was not built.

## Timing a flush

`tests/mpi/keep-figures --flush DIR` times flushes to a folder. A flush runs in another process, so it could block a program only in a seal.
The script therefore times a seal while a tar file is being written, beside a seal with no flush. It fails if the flush has ended before the seal.
The rate is that of a flush that runs alone, from `pset_keep_wait` until its return, so it includes the log's entries and the index. It is held against one `dd bs=1M conv=fsync` for each node, all at once.

In three jobs on the loaded machine, a flush had 38% to 50% of the rate of `dd`, which wrote 2.5 to 3.0 GB/s to a virtual disk. The goal is 80%. Seals took 2 to 8 ms, with or without a flush.
The tar writer reads each rank's files a second time to compare their checksum, and writes nothing meanwhile. Taking that checksum in the first pass is the next thing to try.
