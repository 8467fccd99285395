# With the MPI library, whole writes of longs failed in external32

- **Found by** a model tester, in [the fix for torn files](torn-files-passed-for-whole.md). No release had it.
- **Showed.** A write of `MPI_LONG` in `external32` gave `MPI_ERR_IO`, with no fault.
- **Cause.** The check for short writes asked `MPI_Pack_external_size`. In Open MPI 5.0 that gives 8 bytes for a long, of which 4 are written.
- **Fix.** The check packs one item to learn its size. It does so only for a view in `external32`, or half of a native write would pass.
- **Test.** `test_a_write_is_judged_by_its_size_in_the_files_representation`.
- **Cost.** A copy of one item, for a write in `external32` that has longs.
