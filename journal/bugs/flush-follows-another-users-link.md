# Another user's link redirected a flush, and a saved log

- **Found by** a model tester.
- **How it showed.** Another user made DIR with a link to a second experiment of the job's user. The job resumed from that, and pruned it. With a link as a draft's name,
  `pset save-log` overwrote a private file.
- **Cause.** The flush looked once at the folder behind the link, and `pset save-log` and `pset reject --in` checked nothing.
- **Fix.** One routine, `OutputFolder`, opens and checks the folder for every task and command that writes, and holds it open. [The decision](../folders-for-results.md)
  has its rules.
- **Cost.** One `openat` for each name in the path, in each task. A path through a colleague's link beneath a public folder must now be given without that link.
- **Test.** `tests/cases/operator/flush-follows-another-users-link`, `tests/cases/operator/save-log-follows-another-users-link` and the `OutputFolders` tests.
