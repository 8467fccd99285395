# One failed `stat` while a log was shelved deleted its archive

- **Found by** a model tester of the operator's tools, with random disk errors as a second job took the folder.
- **Cause.** The archive that could not be examined and the missing one on the shelf passed for one file. So no link was made, and the only name was removed.
- **Fix.** The link is left out only if both are known to be the same. `move_aside` and `put_back` no longer take an error for a missing file either.
- **Tests.** `Shelves.NoFailedStatCostsTheArchive` fails each call in turn. `FileInTheWay.*` are for the other two, and were seen to fail without the fix. It was seen to fail without the first half of the fix.
