# The Slurm script's epilog deleted what another user named

- **Found by** a model tester of storage and the guards.
- **Showed.** Another user made `/tmp/pset-JOB.0` on a node first, with a link `launch-x` into the job
  owner's home. `psetd` refused the folder, and the epilog then ran `rm -rf` on the link's target.
- **Cause.** The name could be foretold, and the epilog never asked whose folder it was.
- **Fix.** The name has a random part, and the epilog does nothing unless one `lstat` shows that the
  name is the user's own. `test -O` with `test -L` would be two looks, with a swap possible between them.
- **Test.** `tests/system/test_slurm_epilog.py`, seen to fail without the fix.
- **Cost.** Operators name a running job's directory as `pset-JOB.RESTARTS/local`.
