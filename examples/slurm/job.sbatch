#!/bin/bash
# Runs a program under pset, and exits with the job's status. docs/cluster.md explains each line.
#
#   sbatch --nodes 5 --ntasks-per-node 4 job.sbatch LAYOUT PROGRAM [ARGUMENT...]
#
#SBATCH --no-kill
set -eu

# A requeued job is a new job to pset.
job=pset-$SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0}
shared=$PWD/$job
export PSET_DIR=/tmp/$job
mkdir -m 700 "$shared"
pset hosts "$SLURM_JOB_NODELIST" --racks <(scontrol show topology) >"$shared/hosts"
# Keeps the history. The daemon holds the lock until it has written the job's end.
trap 'flock --timeout 10 "$PSET_DIR/lock" true || true; cp "$PSET_DIR/log" "$shared"' EXIT

step=(srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0)
# shellcheck disable=SC2016 # each node expands these
"${step[@]}" --ntasks "$SLURM_JOB_NUM_NODES" --ntasks-per-node 1 --output "$shared/psetd-%N.log" \
  sh -c 'exec psetd --dir "$PSET_DIR" --listen "$SLURMD_NODENAME" "$@"' psetd \
  --hosts-file "$shared/hosts" --key "$shared/key" &
pset init --layout "$1"

{
  "${step[@]}" "${@:2}" || true
  pset end --status 1 --reason 'every process has exited' >/dev/null 2>&1
} &
pset wait
