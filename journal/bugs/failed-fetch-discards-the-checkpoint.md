# Four failed fetches discarded a committed checkpoint

- **Found by.** Model testers, in three ways.
- **Showed.** A spare's memory was full, for 4 s or for good, or the network failed for 45 s in a fetch. The sound copies were then deleted.
- **Cause.** A failure to fetch counted as proof that there was no copy. So did a failure to read one, for lack of descriptors.
- **Fix.** Only a holder's own word, or its death, shows that. A node tries again, and after 6 s in touch asks to be swapped.
- **Cost.** With no spare and no room, the world waits and says so. It used to go on from the disk.
- **Test.** `test_a_spare_that_cannot_fetch_gives_way_to_another`, `test_the_world_waits_for_the_only_spare_to_have_room_and_says_so`,
  `Folders.AreNotTakenForDamagedWhenDescriptorsRunOut`.
