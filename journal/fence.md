# The fence

**The problem.** With pset as MPI's process manager, each new world must all-gather its ranks'
addresses: 0.55 to 12 MB to every one of 2,500 nodes, just after a repair. The daemons' links were
built for messages of a few hundred bytes, and a link drops what finds 4 MiB waiting.

## Choices

These were argued, and only the chosen way was built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which tree | One of the world's own nodes, 4 children each, that never mends | The agreement's tree has 16 children, so a relay would send 16 results; it holds nodes outside the world; and it changes with the coordinator. A lost node ends the world anyway. |
| Who repeats | The receiver asks again from its offset | A sender's timer can't tell a busy peer from a lost chunk, and would resend whole windows to a starved daemon. An ask is 20 bytes. |
| A peer that is early | Ignore it, and ask for its bytes when our launcher enters ([small ones are now kept](fence-speed.md)) | Keeping them needs limits and expiry for worlds that this node may never hear of. |
| A daemon's restart | The client gives its last two parts again; streams are a function of the parts, so they go on from any byte | Restarting the world costs a rollback, where a restart within the ride-through should cost nothing. |
| When to free a result | When the next fence has one | "My subtree has it" must survive restarts of relays, and needs another message. MPI_Init usually ends with a barrier. |
| To the launcher | One anonymous file, passed by descriptor | A stream socket would copy 12 MB twice more, hold it twice, and need flow control of its own. |

The case that shaped the restart rule: the root restarts when some nodes have fence *n* and wait in
*n*+1, while others still lack *n*. Each daemon keeps its stream up until *n*+1 is done, so the root
gathers the same bytes again. A random test restarts daemons under 10% loss, repeats and reordering.

## The goal of twice the floor

It is met where the network is the limit (1.01 to 1.05 times bare TCP, on a loopback shaped to
4 Gbit/s), and missed where the cores are (2.7 to 3.5 times at 100 nodes on 8 shared cores; 1.6 to 2.5
times a floor that also keeps the bytes).

My guess was that the small window cost most, in wake-ups. It did not. At 50 nodes on 4 shared cores,
12 MB each, medians of 7:

| Chunk × window | Fence, ms | ÷ bare TCP |
| --- | --- | --- |
| 32 KiB × 4 (kept at first) | 470 | 3.9 |
| 32 KiB × 8 | 458 | 3.6 |
| 32,000 × 16 | 529 | 3.5 |
| 65,000 × 4 | 417 | 3.3 |
| 65,000 × 8 | 465 | 3.6 |
| 128 KiB × 4 | 456 | 3.4 |

That is within the noise, so the window stays small, for the sake of what queues behind it. A profile
of the daemons gave about a fifth each to Poly1305 and to TCP, and nearly as much to new pages for the
result. Poly1305 runs at 2.8 GB/s here, so 0.72 ns a byte for both ends, where all of bare TCP took at
most 0.85. No tuning gets below two floors on such a rig. What might:

- libsodium's GMAC ran at 4.2 GB/s. It would save about 7% of the whole, and needs AES-NI.
- One digest from the root, in place of a tag on each hop, would save about 10%, but puts
  unauthenticated frames on the links.

Neither was built. [The run at full size](fence-speed.md) then showed that the guess about wake-ups
was right after all, and led to larger chunks.

**A mistake in the measure.** The floor that keeps its bytes first came out equal to the one that does
not. The allocator gave it the last round's pages again. It now maps new ones.
