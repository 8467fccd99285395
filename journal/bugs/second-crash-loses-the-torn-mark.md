# A second crash lost the mark of a torn write

- **Found by** a review.
- **How it showed.** By reading: a daemon that cut a torn record, and crashed before its next write, passed for whole. On half of the disks a version number could be reused.
- **Cause.** The cut and the record of it were two steps.
- **Fix.** The record is written over the torn bytes before they are cut. At first the log was copied, and a model tester showed that this cost a tight disk its vote.
- **Cost.** Three more syncs in a start after a torn write.
- **Test.** `Log.ACutOfATornWriteIsKnownAfterASecondCrash`, seen to fail. The tests of cuts now expect that record, byte for byte.
