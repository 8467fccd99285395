# A daemon could not be stopped on a hung disk

- **Found by** a model reviewer, who doubted the argument that no fix was possible.
- **Showed.** With `unlink` hung, SIGTERM did not stop an idle daemon. From reading, nor did it stop one that hung in its first replay.
- **Cause.** The main thread removed the sockets. At a start, the signal was left to a loop that did not run yet.
- **Wrong guess.** That a process with a thread in the kernel is never reaped. Waits on NFS and FUSE end with the process.
- **Fix.** The disk's thread removes the sockets and closes the files, and has a second for it. Until the loop runs, the signal exits at once.
- **Test.** Two in `test_disk.py`, with a preloaded `unlink` that hangs. Both were seen to fail, the start's only by its exit status. No device that hangs was tried.
