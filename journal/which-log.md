# Which log a daemon goes on with

Four bugs had one cause: the open file was always right, and the path was only a place to put it.
Now the daemon reads what is at the path before it displaces it, or gives up its own (`storage/succession.hpp`).
A look that fails decides nothing. `docs/disk-format.md` has the cases.

## Considered, and not done

| Idea | Why not |
| --- | --- |
| Tell an unmount by the device's number | A bind mount has its parent's, and a remount may get a new one. The table of mounts shows both |
| Go on below a bare mount point, and only mark the old log | The commits would still be hidden after a reboot |
| Refuse a mount on top too | A job that was begun before its disk came would stop, and a restart would not see its logs |
| Mark a log that was left only at the next commit, to spare a hard-linked backup | That commit would still spoil the backup, and a restart before it would leave a hidden log unmarked |
| Restart after every remount | A total restart needs nearly all nodes. Opening the same log again keeps the incarnation, so a majority will do |
| Restart on any sound log | An old copy on most nodes would take back confirmed commits |

## Left open

- Real damage to one record sets a running daemon's whole log and archive aside. If every node has such damage at once, in different
  records, the job stops although each entry has a sound copy. That is beyond the assumption that most disks are sound, and
  the bytes stay in `.damaged.N`. A fix needs holes in the log, as the archive has: `agreement/log.cpp` knows only a sound beginning.
  It was not tried.
- A log that is left on a dead disk can't be marked. The daemon says so.
- A disk that is mounted late, empty, and then unmounted looks the same as a mount that passes. The daemon goes back to where it started, and marks the log on that disk.
