# A job was refused the folder that it had just made

- **Found by** a model tester.
- **How it showed.** On a file system that shows one owner for all files, the job ended with 1 because the folder "must be your own".
- **Cause.** The owner was compared with the process's user id.
- **Fix.** If they differ, the owner is compared with that of a file which pset makes there.
- **Cost.** On such a file system each task makes and removes one empty file.
- **Test.** `tests/cases/public/squashed-owner-is-refused-its-own-folder`.
