# A second crash lost the mark of a torn write

- **Found by** a review.
- **How it showed.** By reading: a daemon that cut a torn record, and crashed before its next write, passed for whole. On half of the disks a version number could be reused.
- **Cause.** The cut and the record of it were two steps.
- **Fix.** The log is replaced by a copy that ends in that record, as in an upgrade.
- **Cost.** A start after a torn write needs space for a copy of the log.
- **Test.** `Log.ACutOfATornWriteIsKnownAfterASecondCrash`, seen to fail. The tests of cuts now expect that record, byte for byte.
