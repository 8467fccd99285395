# Encrypting copies, and sharing a file among streams

## The problem

Checkpoints crossed the network in clear. One stream is bound by a core at each end, a node had four, and a rank's files had only one, since each piece's hash was the next one's seed.

## Decisions

| Question | Choice | Why |
| --- | --- | --- |
| The cipher | OpenSSL's AES-256-GCM, in place of the frames' Poly1305 | An earlier study measured 2.8 GB/s for it on one core, against 2.1 to 2.7 for the tag alone, and 1.0 for libsodium's ChaCha20-Poly1305. |
| Linking | `dlopen`, only with `--keep` | `pset keep` and every other command would pay a millisecond for the library. A site can also put OpenSSL 3.5 first on the path, which has a faster GCM. |
| Processors without AES | The sender picks ChaCha20-Poly1305, and says so in each frame | Agreeing on it would cost a round trip for each link. Only a cluster of mixed processors loses by that. |
| The checksum | A sum over pieces, each hashed with its number | Any stream can carry any span. Only the sender hashes, since the tags cover the bytes on their way. |
| Who opens more streams | The receiver, which orders spans of 8 MiB | With the sender in charge, the receiver would have to join links to one draft. This way one code serves copies, fetches and deposits, and a full node refuses before a byte is sent. |
| What a restart reads | Only parts that a rank of the node has had or will get, on all idle streams | A guest's part is out of the ranks' reach, and is checked when it is sent. |

## What failed

Not looking at guests' parts at all broke two tests, in which files were removed from `/dev/shm`. Their listing is now compared, which costs no read. A changed byte in a guest's copy is no longer mended by a restart, but it is never given to a rank.

## Where the CPU goes

In a profile of `tests/mpi/keep-figures --nodes 2` with OpenSSL 3.0, on a busy machine, the cipher took 20% of the launchers' time, writing to new pages 22%, reading 14% and sending 12%.
The hash took 3%, so a version for AVX2 was not added. Streams that spin on one file's lock took 3% too.

## Not built

- The spare's fetch and its guest's copy still run one after the other. Both fill the spare's link, so running them at once gains only where links are faster than the cores.
- Nothing is fetched during a lost node's ride-through. That would hide half a second of a fetch, and needs the spare to be known before the verdict.
- Second copies can't go to a node's own disk.
