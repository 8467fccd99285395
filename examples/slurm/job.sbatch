#!/bin/bash
# Runs a program under pset, and exits with the job's status. docs/cluster.md explains each line.
#
#   sbatch --nodes 5 --ntasks-per-node 4 job.sbatch [--mpi] LAYOUT PROGRAM [ARGUMENT...]
#
# With a running job's folder pset-JOB.RESTARTS in place of LAYOUT, it adds its nodes to that job.
#
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# shellcheck disable=SC2016 # the nodes expand what is in single quotes
set -eu
deaf='trap "" TERM HUP USR1 USR2 XCPU' # pset stays for as long as the program does
eval "$deaf"

if [[ $1 == --mpi ]]; then # each node's first task runs all of its ranks
  set -- "$2" --mpi=none --cpu-bind=none bash -c '((SLURM_LOCALID)) || {
    tasks=(${SLURM_GTIDS//,/ })
    exec pset launch --slots ${#tasks[@]} --first-rank "$tasks" "$@"; }' pset "${@:3}"
fi
restarts=${SLURM_RESTART_COUNT:-0}
export PSET_JOB=$SLURM_JOB_ID.$restarts PSET_DIR=/tmp/pset-$SLURM_JOB_ID.$restarts
export shared=$PWD/pset-$PSET_JOB first=$PWD/pset-$PSET_JOB
if [[ -d $1 ]]; then # the tasks of another launch are spares
  first=$(realpath "$1")
  export PSET_JOB=${first##*/pset-} PSET_LAUNCH=$SLURM_JOB_ID
fi
nodes=$SLURM_JOB_NODELIST
step=(srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0)
if [[ -v SLURM_HET_SIZE ]]; then
  nodes=$(seq -f SLURM_JOB_NODELIST_HET_GROUP_%g 0 $((SLURM_HET_SIZE - 1)) | xargs printenv | paste -sd,)
  step+=("--het-group=0-$((SLURM_HET_SIZE - 1))")
fi
mkdir -m 700 "$shared" "$PSET_DIR"
pset hosts "$nodes" --racks <(scontrol show topology) \
  --addresses <(scontrol --oneliner show nodes "$nodes") --resolve >"$shared/hosts"

# Slurm runs this after a node's daemon, however that ends. Three nodes far apart keep the history.
last=$(($(wc -l <"$shared/hosts") - 1))
cat >"$shared/epilog" <<END && chmod +x "$shared/epilog"
#!/bin/sh
$deaf
case \$SLURM_NODEID in 0 | $((last / 2)) | $last)
  copy=\$shared/log.\$SLURM_NODEID
  cp -p "\$PSET_DIR/log" "\$copy" && mv -u "\$copy" "\$shared/log"; rm -f "\$copy"
esac
rm -rf "\$PSET_DIR"
END
(
  unset "${!SLURM_NTASKS@}" "${!SLURM_NPROCS@}"
  "${step[@]}" --ntasks-per-node 1 --task-epilog="$shared/epilog" --output "$shared/psetd-%N.log" \
    sh -c "$deaf"'; for _ in 1 2 3 4 5; do
      psetd --dir "$PSET_DIR" --listen "$SLURMD_NODENAME" --key "$first/key" \
        --hosts-file "$first/hosts" --added-file "$shared/hosts"
      [ $? -gt 128 ] || break; done' 2>&1 |
    while read -r line; do # a node that Slurm has taken away never comes back to this job
      echo "$line"
      if [[ $line =~ Node\ failure\ on\ (.*) ]]; then pset retire --force "${BASH_REMATCH[1]}" || true; fi
    done
) &
[[ -d $1 ]] || pset init --layout "$1"

{
  "${step[@]}" "${@:2}" || true
  if [[ -d $1 ]]; then pset retire --force "$nodes"; else pset end --status 1 --reason 'every process has exited'; fi >/dev/null 2>&1
} &
pset wait --stall "${PSET_STALL:-10m}" >/dev/null || status=$?
[[ -d $1 ]] && exit
((${status:-0} == 75 && restarts < ${PSET_REQUEUES:-5})) && scontrol requeue "$SLURM_JOB_ID"
((${status:-0} == 75)) && exit 75
pset wait --dir "$shared"
