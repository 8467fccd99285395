#!/bin/bash
# Adds nodes full of spares to a job that job.sbatch is running, until that job ends.
#
#   sbatch --nodes 1 --ntasks-per-node 4 add-nodes.sbatch pset-JOB.RESTARTS PROGRAM [ARGUMENT...]
#
#SBATCH --no-kill
#SBATCH --no-requeue
set -eu

shared=$(realpath -e "$1")
export PSET_DIR=/tmp/pset-$SLURM_JOB_ID.0
export PSET_LAUNCH=$SLURM_JOB_ID # not the layout's launch, so every task is a spare

step=(srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0)
"${step[@]}" "${@:2}" &
# shellcheck disable=SC2016 # each node expands these
"${step[@]}" --ntasks "$SLURM_JOB_NUM_NODES" --ntasks-per-node 1 --output "$shared/psetd-%N.log" \
  sh -c 'exec psetd --dir "$PSET_DIR" --listen "$SLURMD_NODENAME" "$@"' psetd \
  --hosts-file "$shared/hosts" --key "$shared/key"
