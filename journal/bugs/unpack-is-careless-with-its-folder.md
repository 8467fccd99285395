# pset unpack lost files at a power cut, opened a private folder, and left the project's group

- **Found by** two model testers.
- **How it showed.** After a power cut every unpacked file had 0 bytes. An empty folder of mode 0700 had mode 0755 afterwards. Files in a project's folder got the user's
  own group.
- **Cause.** The command synced nothing, renamed its draft over the user's folder, and cleared the set-group-id bit with a `chmod`.
- **Fix.** It syncs each file and folder, fills a folder that exists from a draft inside it, and makes folders with `mkdir` alone.
- **Cost.** One sync for each file. A folder that exists is filled rank by rank, so a crash can leave a part of the ranks there, beside a `.draft-*` folder with the rest.
- **Test.** `tests/cases/public/unpacked-files-are-empty-after-a-power-cut`, `tests/cases/operator/unpack-opens-a-private-folder` and
  `tests/cases/public/unpack-leaves-the-projects-group`.
