# A tar file's table of over 64 MiB was written but could not be read

- **Found by** two model testers, by reading.
- **How it showed.** With thousands of sets and hundreds of ranks on a node, a flush would succeed, and the resume would call its manifest malformed.
- **Cause.** The reader had a limit that the writer lacked.
- **Fix.** The reader has no limit for tables. Refusing the write would have failed every flush of such a job, and would not have saved the folders that 0.7.0 has
  written.
- **Cost.** The helper needs a few times the table's size in memory. No launcher reads a table.
- **Test.** `Folder.ATableOfOver64MiBIsRead`.
