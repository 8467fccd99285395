# The drill

## The measuring process is part of the measurement

At full size 2,550 hosts share the cores with 2,550 daemons, so whatever a host does between a new view
and its meeting is counted as the product's time. Three choices follow.

- Hashing a 40,000-member list as each of 16 processes gets it would cost more than the repair. A host
  keeps the handle, and digests each version once, 250 to 450 ms after it was last busy. Only the first
  host on a machine to get a digest writes the list out.
- Like calls of neighbouring processes merge into one record with the earliest begin and the latest
  end. That can only hide a violation of real-time order, never invent one.
- Nothing watches for "settled" during a run. Bursts are worked out afterwards from the history.

The first run joined four crashes, 700 ms apart, into one burst. A burst ended at the next strike's
time, which is taken at its last signal, and by then the next victim already counted as dead. Strikes
now also record when they began.

## Striking inside a round

A round takes a few milliseconds on a small job, so watching for one and then striking would mostly
miss. The preloaded library instead holds every `fdatasync` until the strike is done.

The first version let any sync ring the drill, which then asked the coordinator whether its log was
ahead of its commit index. The guess was that syncs run off the event loop. On a memory disk they do
not: the held coordinator could not answer, the drill waited 500 ms for it, and a 24 s scenario took
54 s. Now the drill tells the library which daemon coordinates, only that daemon's sync of a record
with entries rings, and no sync is held for over 200 ms. Holds measured 4 to 7 ms on 60 nodes, and
35 ms for a `power_off`, which runs nft.

## Power loss

nft takes tens of milliseconds, and the moment at which its rule takes effect is unknown. Cutting first
would blur the time from which a silence is measured. So victims are stopped first, then cut off, then
killed: the silence begins at a known instant, and no reset gets out.
