# Damage near the start of a running log went unseen

- **Found by** a model tester of storage.
- **Showed.** A node with 512 bytes overwritten went on voting, and had no entries after a restart.
- **Cause.** Only the log's last 64 bytes were checked.
- **Fix.** The scrub also goes round the log, 128 KiB every 5 s.
- **Test.** `BadDisk.AScrubFindsAnyWrongByteInTheLog`, seen to fail without the fix.
- **Cost.** That much reading and hashing. Not measured.
