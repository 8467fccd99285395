#!/bin/bash
# Runs a program under pset, and exits with the job's status. docs/cluster.md explains each part.
#
#   sbatch --nodes 5 --ntasks-per-node 4 job.sbatch [--mpi] LAYOUT PROGRAM [ARGUMENT...]
#
# With a running job's folder pset-JOB.RESTARTS in place of LAYOUT, it adds its nodes to that job.
#
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# shellcheck disable=SC2317 # the functions are called by name
set -eu

# ---- On each node, as copies of this script under these names ----

launcher() { # the node's first task runs all of its ranks
  IFS=, read -ra tasks <<<"$SLURM_GTIDS"
  ((SLURM_LOCALID)) || exec pset launch --slots ${#tasks[@]} --first-rank "${tasks[0]}" "$@"
}

daemon() {
  while is_keeper && sleep 10 && [[ -e /proc/$$ ]]; do # has Slurm taken the first node?
    alive=$(squeue -h -j "$SLURM_JOB_ID" -w "${keepers%% *}") && [[ ! $alive ]] &&
      scontrol requeue "$SLURM_JOB_ID" && break
  done &
  for _ in {1..5}; do # again, if a signal killed it
    psetd --dir "$PSET_DIR" --listen "$SLURMD_NODENAME" --key "$first/key" \
      --hosts-file "$first/hosts" --added-file "$shared/hosts" && break || (($? > 128)) || break
  done
}

epilog() { # after the daemon, however that ends
  [[ $(stat -c %u "$PSET_DIR") == "$EUID" ]] || return 0 # another user may have made it, or a link
  copy=$shared/saved.$SLURMD_NODENAME # a log and its archive go together, so one link picks both
  if is_keeper && [[ $PSET_DIR/log -nt $shared/log ]] && mkdir -p "$copy" &&
    find "$PSET_DIR" -maxdepth 1 -regex '.*/\(log\|archive\)' -exec cp -pt "$copy" {} + &&
    ln -sfn "${copy##*/}" "$shared/saved"; then
    ln -sf saved/{log,archive} "$shared" || true
  fi
  readlink -z "$PSET_DIR"/launch-* | xargs -0 rm -rf "$PSET_DIR"
}

is_keeper() { [[ " $keepers " == *" $SLURMD_NODENAME "* ]]; }

role=${0##*/}
[[ $role == launcher ]] || trap '' TERM HUP USR1 USR2 XCPU # pset stays as long as the program
case $role in launcher | daemon | epilog) "$role" "$@"; exit ;; esac

# ---- On the first node ----

restarts=${SLURM_RESTART_COUNT:-0}
export PSET_JOB=$SLURM_JOB_ID.$restarts
export PSET_DIR shared=$PWD/pset-$PSET_JOB first=$PWD/pset-$PSET_JOB keepers
mkdir -m 700 "$shared"
PSET_DIR=$(mktemp -d "/tmp/pset-$PSET_JOB.XXXXXXXXXX") # a name that no other user can take first
ln -s "$PSET_DIR" "$shared/local"
for role in launcher daemon epilog; do install -m 700 "$0" "$shared/$role"; done
[[ $1 != --mpi ]] || set -- "$2" --mpi=none --cpu-bind=none "$shared/launcher" "${@:3}"
if [[ -d $1 ]]; then # the tasks of another launch are spares
  first=$(realpath "$1")
  export PSET_JOB=${first##*/pset-} PSET_LAUNCH=$SLURM_JOB_ID
fi

nodes=$SLURM_JOB_NODELIST
step=(srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0)
for ((group = 1; group < ${SLURM_HET_SIZE:-0}; group++)); do
  nodes+=,$(printenv SLURM_JOB_NODELIST_HET_GROUP_$group) step[5]=--het-group=0-$group
done
pset hosts "$nodes" --racks <(scontrol show topology) \
  --addresses <(scontrol --oneliner show nodes "$nodes") --resolve >"$shared/hosts"
keepers=$(awk '{ host[NR] = $1 } END { print host[1], host[int(NR / 2) + 1], $1 }' "$shared/hosts")

(
  unset "${!SLURM_NTASKS@}" "${!SLURM_NPROCS@}"
  "${step[@]}" --ntasks-per-node 1 --output "$shared/psetd-%N.log" \
    --task-epilog="$shared/epilog" "$shared/daemon" 2>&1
) | while read -r line; do # a node that Slurm has taken away never comes back to this job
  echo "$line"
  [[ $line != *"Node failure on "* ]] || pset retire --force "${line##* }" || true
done &
[[ -d $1 ]] || pset init --layout "$1"

{
  "${step[@]}" "${@:2}" || true
  [[ -d $1 ]] && exec pset retire --force "$nodes" &>/dev/null
  pset end --status 1 --reason 'every process has exited' &>/dev/null
} &
pset wait --stall "${PSET_STALL:-10m}" >/dev/null && status=0 || status=$?
[[ -d $1 ]] && exit 0
((status == 75)) || exec pset wait --dir "$shared" # once the history is there
((restarts >= ${PSET_REQUEUES:-5})) || scontrol requeue "$SLURM_JOB_ID"
exit 75
