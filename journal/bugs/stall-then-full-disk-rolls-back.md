# A stall, and then the coordinator's full disk, rolled the job back

**Cause.** The stall lengthened everybody's patience. The coordinator then stepped down without a word, and the others waited
a whole node timeout for its beats, by which time they were out of touch.

**Fix.** A coordinator that steps down says so.

**Test.** `Touch.OutlastsAStallOfAllAndThenTheCoordinatorsFullDisk`.
