# An old world committed a checkpoint

- **Found by** a model tester of the launcher: the number went back from 300 to 5.
- **Cause.** `PSET_WORLD_FILE` was `/proc/LAUNCHER/fd/N`, and N came round in every second world.
- **Fix.** It is a file in the world's own folder, which goes with the world. `pset checkpoint` exits with 1 when it is gone.
- **Test.** `test_no_old_worlds_environment_commits`. It fails on the programs of 0.3.0.
- **Cost.** A copy of the view in /dev/shm on each node.
