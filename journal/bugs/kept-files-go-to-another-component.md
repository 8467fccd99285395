# A rank got another component's checkpoint from memory

- **Trigger.** `pset publish remove ocean ocean/3 add atmosphere spare`. The world's size stayed 6, and rank 3, now of the atmosphere, found the ocean's files in `last`.
- **Cause.** Only the size was compared.
- **Fix.** Each node's inventory has a digest of its ranks' programs and sets of the layout, and their sum is compared with that of the world which left the copies.
  A sum is the same however ranks are spread over nodes. Sets that are published later don't count, so a program's own cost it nothing.
- **Also.** A hard link in `next` was sealed, though a write by its other name changes it before its checksum is taken. It is refused now.
- **Tests.** `test_no_rank_gets_files_once_a_rank_has_become_another_components`, and a case of `test_a_refused_seal_says_why_and_leaves_the_last_checkpoint_whole`.
