# The Slurm script lost input, output and late results

- **Showed.** Output stopped with the first node. `sbatch --input` never arrived. Results were killed 30 s after `pset_end`, with status 0.
  A node that was dead at the start ended the job, and under `--gpus-per-task` all ranks had the first task's GPU.
- **Fix.** [Both streams go through the shared folder](../slurm-script.md). Tasks run under `pset task`, so the status waits for them.
  A step that can't start requeues the job, and launchers get all of the job's GPUs on their node.
- **Failed.** `--gpu-bind=none` makes Slurm 22.05 unset `CUDA_VISIBLE_DEVICES`, which would show other jobs' GPUs too.
- **Tests.** One for each in `tests/slurm`.
