# The fence when the cores are the limit

**The problem.** With 2,500 daemons on 32 quiet cores, the largest fence (11.75 MB to each node) took
6,712 ms, where bare TCP moved the bytes in 1,381 and kept them in 2,385. A node's death was known to
all after 702 ms when idle, but after 1,764 in mid-fence. The goals were twice the floor, and no delay.

I worked on a model with the same load on each core, 300 daemons on 4, which gave 4,325 against
867 ms, and 941 against 609. The machine was busy throughout, so I went by CPU time. Wall times vary
by a third.

## A repair beside a fence

A window bounds what a beat waits behind on a link, but not what it waits behind for a core.

| Option | Outcome |
| --- | --- |
| Trickle while any node with processes is late, or there is no coordinator (chosen) | 635 and 712 ms in mid-fence. Without it, and with all else below: 860 and 779. Idle: 624 to 700 |
| Stop altogether | Not built. A false alarm that lasts would become a fence that never ends. |
| Yield only to a member of the fence's own world | Not built. Another set's repair needs the same cores. |
| Yield while beats are slow | Not built. The patience remembers a slow beat for 5 s, longer than the fence takes. |
| A thread of low priority | Not built. Ranks that spin in `MPI_Init` would starve it. |

The rest is in proportion to the bytes just sent, so a small fence goes through. With the yield, the
largest fence took the same time as without (2,237 and 2,239 ms).

A crashed process gives no warning, so its repair still runs beside the fence: 75 to 99 ms against 43
to 51. Yielding to every round would slow fences for as long as users publish changes.

A superseded result was also freed before the launcher was told. Freeing costs 0.3 ns a byte, which at
full size comes to a quarter of a second of all cores, just when the repair is spreading. It now waits two
beats. I did not measure that by itself.

## The roofline

Nanoseconds of CPU for each byte of the result at each node, from `perf` on the model. The clock is
2.6 GHz.

| Work | Now | Could be |
| --- | --- | --- |
| TCP, both ends | 0.64 | 0.5, which is all of the floor |
| New pages of shared memory, and the copy into them | 0.65 | The floor that keeps its bytes pays about the same |
| The launcher's mapping | 0.13 | |
| Poly1305 | 0.42; it was 0.68 | 0.09 with OpenSSL's, in cache |

So TCP and new pages alone make more than two floors of CPU time, before any authentication. In wall
time the ratio is kinder, since the floor does not keep every core busy.

## What each change gained

CPU time of 100 daemons for the largest fence, in ms, medians of 3:

| Step | Chunk × window | CPU |
| --- | --- | --- |
| Before | 32 KiB × 4 | 3,165 |
| One digest; each child's copy read from the file | 32 KiB × 4 | 3,197 |
| `sendfile` in place of that copy | 32 KiB × 4 | 3,676 |
| A read buffer that holds a window | 32 KiB × 4 | 3,399 |
| Larger chunks | 64 KiB × 4 | 2,873 |
| (chosen) | 128 KiB × 2 | 2,549 |
| The same, but copying | 128 KiB × 2 | 2,956 |
| A larger window | 128 KiB × 4 | 2,662 |
| | 256 KiB × 2 | 2,679 |

I expected `sendfile` to win at once. With small chunks it lost: each is a call of its own, and each
call wakes the child. It gains a seventh with large ones. On the model all of this halved the largest
fence, from 4,325 ms to between 2,237 and 2,469.

**One digest.** A tag now covers a Poly1305 digest of the body, under a key common to the job. A relay
gets the digest while checking its parent's frame, and makes each child's tag from those 16 bytes.
This is the Wegman-Carter construction: a universal hash may keep its key while its output stays hidden.
Unlike a digest made at the root, it leaves no unauthenticated frame on any link.

**Early children.** Every fence began with an ask to each child, and a child that had been early sent
again. Keeping small early streams cut a barrier's CPU time in 300 daemons from 174 to 124 ms, of which
70 and 41 were beats. What is left is wake-ups: a barrier needs five at each node where the floor needs
three, and passes through two processes, so it stays near three floors.

## What lost

200 daemons on 4 cores took 5,414 ms of CPU time for the largest fence. The first two are in the
history, as "Try huge pages and OpenSSL's Poly1305 for fences".

| Idea | Measured | Why not |
| --- | --- | --- |
| Huge pages by `MADV_COLLAPSE` | 6,691 ms | Slower, though a lone process had gained up to a third. It may also compact memory inside the event loop. |
| OpenSSL's Poly1305 | 4,993 ms | 8%, for a second cryptographic library in every daemon. |
| A tmpfs with `huge=within_size` | 3,692 ms against 5,150 | The best, but only root can mount one, or turn on `shmem_enabled`. |
| Reading straight into a mapping of the result | 1.0 ns a byte, populated or not, against 0.55 for `write` | A fault costs more than the copy that it saves. |
| libsodium's GMAC | 0.24 ns a byte against 0.31 | Little, and it needs AES-NI. |
| Opening the links before the first fence | A barrier on the model takes 65 ms with no links, and 46 with | That is 0.25 ms of one node's CPU, once for each world. Idle links would close again after 3 s. |

Reusing the last result's pages would help the benchmark's later rounds, but no user: the large fence
of a world is its first.
