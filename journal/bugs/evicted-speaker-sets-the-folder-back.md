# Tidewater's evicted speaker could set its folder back

- **Found by** a model tester of the examples, as a lead.
- **Showed as** a later job that began at step 50 where 200 was complete. The result was right, since no checkpoint is deleted. The test lays the late write in the folder; it does not stop a speaker at that moment.
- **Cause.** One file, `complete`, was replaced by whoever wrote last.
- **Fix.** Each step has a mark of its own, and the highest counts, in both Tidewaters.
- **Test.** `test_a_speaker_that_wakes_after_its_eviction_does_not_set_the_folder_back`, which fails without it.
- **Cost.** One more small file for each checkpoint.
