# On a full disk the Fortran examples lost their last good checkpoint

- **Found by** a model tester of the connectors. `tidewater-mpi` said "saved" of empty files, and renamed an empty draft
  over `complete`. `coupled` did the same. That no example synced, and the Fortran ones had no digest, was known.
- **Cause.** gfortran 12 reports no error from a buffered `write` or from `close`.
- **Fix.** They write through C, check each call, and sync the file and then its folder, as Tidewater in C++ now does;
  the elastic workers sync their files. A field is followed by a digest, and files without one are still read. Each
  example has its own copy, since each is built from its own folder.
- **Test.** `tests/system/users/test_checkpoints.py`. No test cuts the power.
- **Cost.** Two syncs a file; not measured.
- **On the way.** A failed sync of the folder is ignored, since some file systems refuse it. With C's functions declared
  through one abstract interface, the program crashed once it called one of them twice; each now has its own.
