# A job without a majority lost its commits at the time limit

- **Found by** the flush's design, which left it out, and shown by a model tester.
- **Showed.** The link between two halves of a job failed, and SIGTERM came 40 s later. Twenty
  checkpoints were committed and the folder worked, but the next job started from the first.
- **Cause.** Every step of a flush is an entry of the log.
- **Fix.** Nodes that are out of touch write the last commit into a rescue folder, which the next
  resume adopts if it is whole and no later index exists. See `../rescue-folder.md`.
- **Test.** `tests/cases/known/no-majority-at-the-time-limit-loses-the-commits`. The flush's
  simulation has such outages.
- **Cost.** A launcher that leaves without a majority stays for its write. A node that is cut off
  for 30 s writes a share that the next flush removes.
