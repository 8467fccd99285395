# A write through a hard link entered a sealed checkpoint

- **Found by** a review, and shown by a model tester.
- **Showed as** later bytes under the sealed number, with a checksum that fitted.
- **Cause.** The seal did not count the links of a restored file, since pset holds some itself.
- **Fix.** A restored file may have one other name, in the part that lent it. With any more, the seal puts a copy in its place. A refusal was rejected: parts that are being freed or flushed hold names too, so it would now and then strike a sound program.
- **Cost.** That file is copied once, within the seal.
- **Tests.** `tests/cases/known/write-through-a-link-enters-the-checkpoint`.
