# A space in pset's folder dropped the mend for MPICH

- **Found by** a model tester who followed the manual as a user.
- **Cause.** `LD_PRELOAD` is split at spaces.
- **Fix.** Such a path is given as a link in the world's folder.
- **Test.** `test_mpichs_mend_is_loaded_from_a_folder_with_a_space`. It fails on the programs of 0.3.0.
