# A world got 0 though its output was lost

- **Found by** a model tester.
- **Showed.** A file system reported an exceeded quota only at `close`, after the world had its 0. A requeue then took the world for finished. Output that an earlier attempt had lost on another node did not count either.
- **Cause.** The last meeting waited only for the writes, and a later loss went only to the job's status.
- **Fix.** The file is synced before the last meeting. A launcher also logs the name of each world whose output it has lost, which costs that world its 0. A later run inherits that loss if the world has a checkpoint, and so won't print the same again.
- **Cost.** One `fdatasync` for each node of a world that has printed to its own file.
- **Test.** `tests/cases/worlds/world-gets-0-before-its-output-is-closed`, and `LostOutput.*` in `tests/unit/planning`.
