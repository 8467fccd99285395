# Under the Slurm script, ranks that saved for over 15 s still hung in `MPI_Finalize`

- **Found by** a model tester of the clients. The job was recorded as completed, and the files that the program's end would have closed were empty.
- **Cause.** [Daemons stayed for the barrier](finalize-hangs-in-the-grace.md) for 15 s at most, and the script's `--grace` of 24 h never opened it.
- **Fix.** After the job's end a daemon stays as long as a launcher uses its fences.
- **Test.** `test_ranks_finish_saving_after_the_daemons_longest_stay`, seen to fail without the fix.
- **Cost.** A frozen launcher keeps its daemon until either is killed. By reading, if ranks outlive `$PSET_GRACE`, the Slurm script waits 30 s more and says that no saved log shows the end; the epilog then saves it.
- It led to [another bug](next-job-gives-up-on-the-port.md).
