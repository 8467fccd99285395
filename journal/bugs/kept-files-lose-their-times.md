# A kept checkpoint's files lost their times

- **Showed as** times in the order of the names, on a copy, and for folders already at the seal. A program that takes its newest restart file would take `step9` for `step10`.
- **Fix.** The listing has each entry's time, which is set once the folder is full. It is not in the checksum, so `touch` damages no copy.
- **Test.** `Folders.KeepTheTimesOfFilesAndFoldersThroughASealAndACopy`.
