# A daemon outlived its step, and left its folder on the node

- **Found by** the Slurm tests' check of the nodes, in 3 of 4 runs of the MPI cases.
- **Cause.** Probably this: Slurm killed the daemon just before its script, which started another that Slurm missed. The
  folder had been made anew at the time of the kill.
- **Fix.** The script pauses for 0.1 s before it starts a daemon again. The 8 such cases that followed left nothing.
- **Test.** That check, after every case.
- **Cost.** A crashed daemon is back 0.1 s later.
