#!/bin/bash
# Runs a program under pset, and exits with the job's status. docs/cluster.md explains each part.
#
#   sbatch --nodes 5 --ntasks-per-node 4 pset.sbatch [--mpi] LAYOUT PROGRAM [ARGUMENT...]
#
# It is installed under that name, beside pset, and sbatch finds it on PATH.
# With a running job's folder pset-JOB.RESTARTS in place of LAYOUT, it adds its nodes to that job.
#
# If you change this script, keep these:
# - --no-kill, for sbatch and each srun: Slurm would end the job when a node fails.
# - --kill-on-bad-exit=0 --wait=0, SLURM_OOM_KILL_STEP=0: A site's defaults may end the step when
#   one task dies.
# - --output for each srun: An srun that carries output kills the step when one node's connection
#   breaks.
# - scontrol show job: A job inherits SLURM_RESTART_COUNT and SLURM_ARRAY_* from the one that
#   submitted it.
# - --overlap: The daemons share the program's CPUs.
# - unset SLURM_GPUS_PER_TASK: The first task runs all of a node's ranks.
# - --racks, --addresses, --resolve: Racks come from Slurm's topology, and its names need not be
#   hosts' names.
# - --task-epilog: It removes the daemon's directory even after SIGKILL.
# - mktemp: No other user can take that directory first.
# - pset wait: srun fails if any task was killed, even when the job recovered.
#
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# shellcheck disable=SC2317 # the functions are called by name
set -eu

# ---- On each node, as copies of this script under these names ----

launcher() { # the node's first task runs all of its ranks. If Slurm signals it, Slurm will kill them
  IFS=, read -ra tasks <<<"$SLURM_GTIDS"
  ((SLURM_LOCALID)) || become launch --slots ${#tasks[@]} --first-rank "${tasks[0]}" --grace 30s,24h "$@"
}

task() { become task --grace 24h "$@"; }

become() { # the streams bypass srun, which kills the whole step if one node's connection breaks
  exec pset "$@" <"$first/input" > >(copy_output output) 2> >(copy_output "$errors")
}

copy_output() { # by whole lines, since a node's tasks share the file. A full disk kills no task
  ignore_signals
  (LC_ALL=C exec -a "$copier" grep --text --line-buffered '' >>"$shared/$1-$SLURMD_NODENAME.log") ||
    exec cat >/dev/null
}

drain() { # after a task; Slurm then kills what it has left
  for _ in {1..80}; do pgrep --full "^$copier " >/dev/null && sleep 0.05 || return 0; done
}

daemon() {
  has_disk || exit 2
  if [[ ${adding-} ]] && is_keeper; then retire_in_time & end_with_first_job & fi
  if [[ ! ${adding-} ]] && is_keeper; then mind_time_limit & fi
  if [[ ${ensemble-} ]] && is_keeper; then save_ends & fi
  while is_keeper && sleep 10 && [[ -e /proc/$$ ]] && watch; do :; done &
  for _ in {1..5}; do # again, if a signal killed it
    psetd --dir "$PSET_DIR" --listen "$SLURMD_NODENAME" --key "$first/key" \
      --hosts-file "$first/hosts" --added-file "$shared/hosts" ${adding:+--reinstate} &&
      break || (($? > 128)) || break
    sleep 0.1 # if that was Slurm, it kills this script next, and would miss a new daemon
  done
  [[ $SLURMD_NODENAME != "$home" ]] || touch "$shared/first-daemon-gone" || true
  if ! is_keeper; then
    if stands_in; then save || true; fi
    clean_up
    return
  fi
  kill -KILL $! 2>/dev/null || true
  save || true
  trap 'trap "" TERM; requeue_at_time_limit; exit 143' TERM
  while watch; do sleep 10; done # the script may be lost, and then nothing else would end this job
  requeue_at_time_limit || true
  clean_up # Slurm's SIGKILL may be due, and it spares no epilog that has begun before
}

mind_time_limit() { # Slurm may move it, and kills this script at it, perhaps before the job has a status
  local nodes ends_at flusher='' pause now
  trap : TERM # which then ends a sleep
  while [[ -e /proc/$$ ]] && look; do
    pause=10
    printf -v now '%(%s)T' -1
    if [[ $ends_at ]] && ((ends_at - now < 600)); then
      ((ends_at - now > 10)) || pause=2
      # pset itself flushes before the end that it was told of.
      if [[ $ends_at != "$(cat "$first/ends-at" 2>/dev/null)" && ! ($flusher && -e /proc/$flusher) ]]; then
        flush &
        flusher=$!
      fi
    fi
    sleep "$pause" || true
  done
  trap '' TERM
  while [[ -e /proc/$$ ]] && is_ending_for TimeLimit && ! requeue_at_time_limit; do sleep 1; done
}

requeue_at_time_limit() { # the steps, and a flush that is under way, keep the rest of KillWait
  [[ ! ${adding-} ]] && may_requeue && is_ending_for TimeLimit &&
    pset status --is asking-for-requeue 2>/dev/null && requeue
}

watch() { # stands in for a script that has lost its node or its daemon; fails once the job is over here
  local nodes
  look && ! is_lost "$SLURMD_NODENAME" || return
  retire_departed
  if is_lost "$home"; then
    stand_in
  elif [[ -e $shared/first-daemon-gone && ! ${adding-} ]]; then
    follow # the script hears of an end, but can't see a stall
    [[ $end ]] || { ! is_failing_unended && ((status != 75)); } ||
      end_once --status "$status" --reason 'it has stalled' ||
      (end_in "$PSET_DIR" || end_in "$shared") || { flush; give_back; }
  fi
}

stand_in() {
  await_end --stall 2s --timeout 5s 2>/dev/null
  has_started || [[ $end ]] || status=75
  if [[ ! $end && ! -S $PSET_DIR/admin.sock ]]; then # only a node with a daemon can see a stall
    sleep 30
    [[ -e $shared/ran-on ]] || end_in "$shared" || status=75
  fi
  if [[ ! $end ]] && ((status != 75)); then # it goes on without that node
    touch "$shared/ran-on" || true
    follow
    [[ $end ]] || is_failing_unended || status=75
  fi
  ((status)) || [[ ${adding-} || ! -e $shared/ran-on ]] || echo "$end" >"$shared/succeeded"
  if [[ $end ]] || was_ended; then
    while is_in_grace; do sleep 1; done # results may be on their way
  fi
  [[ $end ]] || flush
  give_back
}

follow() { # until the end or a stall, and retires the nodes that Slurm takes away
  local gone retired='' judge=
  while [[ -e /proc/$$ ]] && look; do
    ! is_lost "$home" || touch "$shared/ran-on" || true
    gone=$([[ $nodes ]] && cut -d ' ' -f 1 "$shared/hosts" | grep -vxF "$nodes") || true
    [[ $gone == "$retired" ]] || ! retire "$gone" || retired=$gone
    retire_departed
    if [[ ! $judge${adding-} ]] && have_exited; then end_by_exits & judge=$!; fi
    sleep 10
  done &
  await_end_or_stall
  kill -KILL $! 2>/dev/null || true
}

give_back() { # the nodes. Only a script can give Slurm a status, so a success is requeued for that
  if goes_again || [[ -e $shared/succeeded ]]; then requeue && return; fi
  ! look || scancel "$job" || true
}

give_up() { # a run whose steps are being killed on all nodes. This node's log may lack its end
  local deadline=$((SECONDS + 2))
  until others_have_saved || ((SECONDS > deadline)); do sleep 0.1; done
  give_back_by_log
}

give_back_by_log() {
  end_in "$shared" || end_in "$PSET_DIR" || status=75
  ((status)) || [[ ${adding-} ]] || echo "$end" >"$shared/succeeded"
  give_back
}

others_have_saved() {
  for node in $keepers; do [[ $node == "$SLURMD_NODENAME" || -e $shared/saved.$node/log ]] || return; done
}

await_shutdown() { # of this node. That signals every process; scancel --full, only the script's group
  { (trap - TERM && exec setsid tail --pid $$ -f /dev/null); } 2>/dev/null && return 1
  (($? == 128 + 15))
}

answer_shutdown() { # SIGKILL may be near, so it waits for no saved log: the next run reads those
  if [[ -e $PSET_DIR/_pset.ended ]]; then
    ! look || give_back_by_log
    return
  fi
  touch "$shared/shut-down"
  if look; then
    may_requeue && ! is_writing_results && requeue && return
    ! look || scancel "$job"
  fi
  rm -f "$shared/shut-down"
}

is_writing_results() { is_now ending && ! is_now asking-for-requeue; }
is_now() { timeout --foreground -s KILL 0.5 pset status --is "$1" 2>/dev/null; }

ended_in_spite_of_shutdown() { # that earlier run; sets `end` and `status`
  local shared=$1 PSET_DIR=$1 PSET_JOB
  read -r PSET_JOB <"$shared/name" && export PSET_JOB || return
  if end_in "$shared" && ! pset status --dir "$shared" --is ended-by-exits; then
    ((status != 75))
  elif any_log_shows finished; then # other exits may be the work of a shutdown
    end="the job has ended with status 0: every process has exited" status=0
  elif [[ ! $end ]]; then
    end="the job was ended, and was shut down before it had its status" status=1
    was_ended && ! any_log_shows asking-for-requeue
  else
    return 1
  fi
}

requeue() { # Slurm would revive even a job that is being cancelled
  look || is_ending_for TimeLimit || was_set_down || return
  scontrol requeue "$job"
}

flush() { pset flush &>/dev/null || true; } # a requeue kills the launchers, with their checkpoints

end_once() { # a second pset end would be an order not to wait for the last flush
  pset status --is ending 2>/dev/null || ! mkdir "$shared/ending" 2>/dev/null || pset end "$@" &>/dev/null ||
    ! rmdir "$shared/ending"
}

look() { # sets `nodes` and `ends_at` as Slurm has them now, if it answers; fails once the job is over
  local now
  nodes='' ends_at=
  now=$(SLURM_TIME_FORMAT=%s squeue --noheader --jobs "$job" --Format 'State: ,RestartCnt: ,NodeList: ,EndTime: ') ||
    return 0
  [[ $now =~ ^(RUNNING|SUSPENDED|STOPPED|SIGNALING|RESIZING)\ $restarts\  ]] || return 1
  nodes=$(scontrol show hostnames "$(awk '{ print $3 }' <<<"$now" | paste -sd ,)") || true
  ends_at=$(awk 'NR == 1 && $4 ~ /^[0-9]+$/ { print $4 }' <<<"$now")
}

was_set_down() { # the first node, alive. Slurm then kills the script, for a reason that 23.02 renamed
  is_ending_for JobLaunchFailure RaisedSignal:9 && [[ $(scontrol show node "$home") == *" State=DOWN"* ]]
}

end_with_first_job() { # added nodes may be a majority, and go on with a job that Slurm has stopped
  local own=$job job restarts
  read -r job restarts _ <"$first/jobs" || return
  while look; do sleep 10; [[ -e /proc/$$ ]] || return 0; done
  end_in "$PSET_DIR" || end_in "$first" || scancel "$own"
}

cancel_added_jobs() { # those of that earlier run, whose ranks must not work beside this run's
  local job restarts folder
  while read -r job restarts folder; do
    until has_gone "$folder"; do
      ! look || scancel "$job" || true
      sleep 2
    done
  done < <(tail --lines +2 "$1")
}

retire_in_time() { # added nodes, before Slurm kills their daemons along with a program that stays
  local kill_wait nodes told=
  trap 'told=$SECONDS' TERM
  kill_wait=$(scontrol show config | awk '$1 == "KillWait" { print $3 }')
  until [[ $told ]] && ! look; do # SIGTERM may be a mere warning
    [[ -e /proc/$$ ]] || return 0
    [[ ! $told ]] || ((SECONDS < told + 2)) || told=
    sleep 1 || true
  done
  while ((SECONDS < told + kill_wait - 3)); do sleep 0.2 || true; done
  retire_added || true
}

retire() { # these lines' nodes, but none that a job which was added later has brought back
  local ours
  ours=$(grep -vxFf <(
    grep -xF -A 1000000 "$job $restarts $shared" "$first/jobs" | tail --lines +2 |
      while read -r _ _ folder; do served_by "$folder"; done
  ) <<<"$1" | paste -sd ,)
  [[ ! $ours ]] || pset retire --force "$ours"
}

retire_added() { retire "$(served_by "$shared")" && touch "$shared/retired"; }

retire_departed() { # the nodes of added jobs that went without doing so, as when their only node failed
  local job restarts shared
  while read -r job restarts shared; do
    [[ ${adding-} || -e $shared/retired ]] || ! has_gone "$shared" || retire_added &>/dev/null || true
  done < <(tail --lines +2 "$first/jobs")
}

has_gone() { # whether Slurm answers, and no longer has the run with this folder
  local name=${1##*/pset-} queue
  queue=$(squeue --noheader --all --user "$EUID" --Format 'JobID: ,RestartCnt: ,State: ') &&
    ! grep -qE "^${name%.*} (${name#*.}|[0-9]+ COMPLETING)\b" <<<"$queue"
}

served_by() ( # not a node that an earlier job still has, where this one's daemon never got the port
  cd "$1" && grep -ls 'listening on' psetd-*.log | sed 's/^psetd-//; s/\.log$//'
)

epilog() { # after the daemon, however that ends
  clean_up
  # The first node's own daemon is killed first, and the job may yet end on the others.
  if is_keeper && [[ ! ${adding-} && $SLURMD_NODENAME != "$home" ]] && was_set_down; then give_up; fi
}

clean_up() {
  is_ours 2>/dev/null || return 0
  readlink -z "$PSET_DIR"/launch-* | xargs -0 rm -rf || true
  if ! is_keeper || save --quick; then rm -rf "$PSET_DIR"; fi
  PSET_DIR=$shared/saved.$SLURMD_NODENAME save || true # Slurm may not leave time to compare long logs
}

save() {
  [[ -e $PSET_DIR/log ]] && is_ours || return 0
  pset save-log --as "$SLURMD_NODENAME" "$@" "$shared" >/dev/null
}

save_ends() { # a power cut leaves no time to save the log, and finished worlds would run again
  local saved=0 pause=1 began
  while sleep "$pause" && [[ -e /proc/$$ ]]; do
    began=$(date +%s%3N)
    # The copy is asked too, since it may not yet show the last end as committed.
    if (($(count_finished "$PSET_DIR") > saved)) && shared=$shared/interim save; then
      saved=$(count_finished "$shared/interim")
    fi
    pause=$((1 + ($(date +%s%3N) - began) / 200)) # so that a large job spends a sixth of a core at most
  done
}

count_finished() { timeout 60 pset worlds --dir "$1" 2>/dev/null | awk '$2 == "finished" { ++n } END { print n + 0 }'; }

stands_in() { # one more node saves a log that has the end, in case no keeper's disk took that
  [[ ! -e $shared/stand-in && -e $PSET_DIR/_pset.ended ]] &&
    pset log --last 1 &>/dev/null && mkdir "$shared/stand-in" 2>/dev/null
}

has_disk() {
  [[ -d ${PSET_TMPDIR:-/tmp} && -w ${PSET_TMPDIR:-/tmp} ]] ||
    ! echo "${PSET_TMPDIR:-/tmp} on $SLURMD_NODENAME is no folder that this job can write in." >&2 || return
  [[ ${PSET_TMPDIR-} || ! $(stat --file-system --format %T /tmp) =~ ^(tmpfs|ramfs)$ ]] && return
  echo "/tmp on $SLURMD_NODENAME is in memory, where a power cut would lose the job's log. Set" \
    "PSET_TMPDIR to a folder on each node's own disk, or to /tmp to accept that." >&2
  return 1
}

end_in() { # whether the job has ended; sets `end` to the line that says so, and `status`
  end=$(pset wait --dir "$1" --patience "${2:-0}" --timeout "${2:-1s}" 2>/dev/null) && status=0 || status=$?
  [[ $end ]]
}

any_log_shows() { # of those at hand
  local folder
  for folder in "$PSET_DIR" "$shared"/saved.*; do
    ! pset status --dir "$folder" --is "$1" 2>/dev/null || return 0
  done
  return 1
}

await_end() { # as end_in; the arguments are for pset wait
  local given_up
  if read -r _ PSET_JOB_ID _ <"$first/begun"; then export PSET_JOB_ID; fi
  end=$(pset wait "$@") && status=0 || status=$?
  if [[ ! $end && ! -S $PSET_DIR/admin.sock ]] && is_failing_unended; then
    await_slurm
    if [[ -d $PSET_DIR ]]; then end=$(pset wait "$@") && status=0 || status=$?; fi
  fi
  given_up=$status
  [[ $end ]] || end_in "$first" || status=$given_up # this node may have missed the end
}

await_end_or_stall() {
  while await_end --stall "${PSET_STALL:-10m}" && [[ ! $end ]] && ((status == 75)) && regains_quorum; do :; done
}

regains_quorum() { # then the stall was this node's own, and the job may have gone on
  lacks_quorum || return
  await_slurm
  for _ in {1..15}; do sleep 1 && lacks_quorum || return 0; done
  return 1
}

await_slurm() { until squeue --jobs "$job" &>/dev/null; do sleep 5; done; } # this node may be cut off
lacks_quorum() { pset status --is no-quorum 2>/dev/null; }
is_failing_unended() { ((status == 1 || status == 125)); } # of pset wait: all have left, or it can't tell
ignore_signals() { trap '' TERM HUP INT USR1 USR2 XCPU ALRM; } # to stay as long as the program
has_started() { while read -r node _; do [[ -e $shared/output-$node.log ]] || return; done <"$shared/hosts"; }
have_exited() { [[ $(squeue --noheader --steps --jobs "$job" --format %j | grep -xE 'daemon|task|launcher' | sort -u) == daemon ]]; }
end_by_exits() { pset end --by-exits --patience 8760h &>/dev/null; } # a stall is for pset wait to judge
was_ended() { any_log_shows ending,ended; }
may_requeue() { ((restarts < ${PSET_REQUEUES:-5})); }
goes_again() { ((status == 75)) && may_requeue && { [[ ${end-} ]] || ! was_ended; }; }
is_in_grace() { [[ $(find -L {"$PSET_DIR","$shared"}/log -newermt "${PSET_GRACE:-30} seconds ago" 2>/dev/null) ]]; }
is_queued() { squeue --noheader --jobs "$1" --Format 'JobID: ,RestartCnt: ' | grep -q "^$1 $2\b"; }
is_ending_for() { [[ $(squeue --noheader --jobs "$job" --format %r) =~ ^($(IFS='|' && echo "$*")) ]]; }
is_lost() { [[ $nodes ]] && ! grep -qxF "$1" <<<"$nodes"; }
is_keeper() { [[ " $keepers " == *" $SLURMD_NODENAME "* ]]; }
is_ours() { [[ $(stat -c %u "$PSET_DIR") == "$EUID" ]]; } # another user may have made it, or a link

role=${0##*/} copier=pset-output-${SLURM_JOB_ID-}-${SLURM_PROCID-}
case $role in launcher | task) "$role" "$@"; exit ;; esac
ignore_signals
unset "${!SQUEUE_@}" "${!SCANCEL_@}" # the user's filters would hide this job
case $role in drain | daemon | epilog) "$role"; exit ;; esac

# ---- On the first node ----

relay_output() { # from the nodes' files to the job's own: now and then, at each line of input, and a last time
  local -A sent
  local word='' pause=$((200 + 5 * count)) # in milliseconds, so that it opens at most 200 files a second
  cd "$shared"
  until [[ $word == last ]]; do
    read -rt "${pause%???}.${pause: -3}" word || (($? > 128)) || word=last
    relay output || true
    relay errors >&2 || true
  done
}

relay() {
  local size file from
  while read -r size file; do
    from=${sent[$file]-0}
    [[ $file != total && $size -gt $from ]] || continue
    # A line that is still being written waits for its end.
    [[ $word == last ]] || size=$((size + 1 - $({ read_news; echo; } | tail --lines 1 | wc --bytes)))
    read_news
    sent[$file]=$size
  done < <(find . -maxdepth 1 -name "$1-*.log" -print0 | wc --bytes --files0-from=-)
}

read_news() { dd if="$file" iflag=skip_bytes,count_bytes skip="$from" count=$((size - from)) bs=1M status=none; }

is_slurm_recent() { # before 22.05 --overlap shares no memory or GPUs, so the program's step would never start
  [[ $(srun --version) =~ ([0-9]+)\.([0-9]+) ]] && ((10#${BASH_REMATCH[1]}${BASH_REMATCH[2]} < 2205)) || return 0
  echo "pset needs Slurm 22.05 or later, and this is ${BASH_REMATCH[0]}." >&2
  return 1
}

# Slurm sets these variables only where they apply, so they may be of the job that submitted this one.
facts=$(scontrol --oneliner show job "$SLURM_JOB_ID" | grep "^JobId=$SLURM_JOB_ID ") || true
if [[ $facts =~ .*\ Restarts=([0-9]+)\ BatchFlag= ]]; then
  export SLURM_RESTART_COUNT=${BASH_REMATCH[1]}
  ((SLURM_RESTART_COUNT)) || unset SLURM_RESTART_COUNT
  [[ $facts == "JobId=$SLURM_JOB_ID ArrayJobId="* ]] || unset "${!SLURM_ARRAY_@}"
fi
[[ ${SLURM_JOB_ID_HET_GROUP_0-} == "$SLURM_JOB_ID" ]] || unset SLURM_HET_SIZE SLURM_JOB_ID_HET_GROUP_0
unset PSET_{JOB_ID,LAUNCH,SUPERVISED,WORLD_RANK} {PSET,OMPI_COMM_WORLD,PMIX,PMI}_RANK adding ensemble
has_disk || exit 2
is_slurm_recent || exit 2
export SLURM_OOM_KILL_STEP=0 # or a site's OOMKillStep would let one rank's lack of memory kill every launcher

export restarts=${SLURM_RESTART_COUNT:-0} home=$SLURMD_NODENAME job=$SLURM_JOB_ID
[[ ! ${SLURM_ARRAY_JOB_ID-} ]] || job=${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID # not the whole array
after=()
for ((earlier = 0; earlier < restarts; earlier++)); do
  folder=pset-$SLURM_JOB_ID.$earlier
  if cat "$folder/succeeded" 2>/dev/null; then exit 0; fi
  if [[ -e $folder/shut-down ]] && ended_in_spite_of_shutdown "$folder"; then
    echo "$end"
    ((status == 0)) || rm "$folder/shut-down" || true # its user may requeue a job that has failed
    exit "$status"
  fi
  [[ ! -e $folder/jobs ]] || cancel_added_jobs "$folder/jobs"
  logs=("$folder") # a run that had no time to save its log may have left one on this node
  [[ -e $folder/log ]] || logs=("$folder/local" "$folder/interim")
  for log in "${logs[@]}"; do [[ ! -O $log/log ]] || after+=(--after "$log"); done
done
run=$SLURM_JOB_ID.$restarts
export PSET_JOB PSET_DIR shared=$PWD/pset-$run first=$PWD/pset-$run keepers errors=errors
[[ ! /dev/stdout -ef /dev/stderr ]] || errors=output
mkdir -m 700 "$shared"
# No other user can take that name first. Each daemon makes the folder, and its epilog removes it.
PSET_DIR=$(mktemp --dry-run "${PSET_TMPDIR:-/tmp}/pset-$run.XXXXXXXXXX")
ln -s "$PSET_DIR" "$shared/local"
for role in launcher task drain daemon epilog; do install -m 700 "$0" "$shared/$role"; done
cat >"$shared/input"
runner=("$shared/task")
if [[ $1 == --mpi ]]; then
  runner=(--mpi=none --cpu-bind=none --distribution=block "$shared/launcher")
  unset SLURM_{GPUS_PER_TASK,NTASKS_PER_GPU,GPU_BIND,TRES_PER_TASK,TRES_BIND} # one task has all ranks
  shift
fi
[[ ! -d $1 ]] || first=$(realpath "$1")
echo "$job $restarts $shared" >>"$first/jobs"
if [[ -d $1 ]]; then # the tasks of another launch are spares
  export PSET_LAUNCH=$SLURM_JOB_ID adding=yes
  run=${first##*/pset-}
  if ! read -r PSET_JOB <"$first/name" || end_in "$first" || ! is_queued "${run%.*}" "${run##*.}"; then
    echo "the job in $first is not running" >&2
    exit 1
  fi
else
  PSET_JOB=$(pset name "$run")
  if grep -qsE 'world.? *(]]|=)|on-request' "$1"; then export ensemble=yes; fi
fi
echo "$PSET_JOB" >"$shared/name"

nodes=$SLURM_JOB_NODELIST
step=(srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --export=ALL)
for ((group = 1; group < ${SLURM_HET_SIZE:-0}; group++)); do
  nodes+=,$(printenv SLURM_JOB_NODELIST_HET_GROUP_$group) step[6]=--het-group=0-$group
done
pset hosts "$nodes" --racks <(scontrol show topology) \
  --addresses <(scontrol --oneliner show nodes "$nodes") >"$shared/names"
# Among a name's addresses, the first job's show which network is meant.
count=$(wc -l <"$shared/names")
[[ ! ${adding-} ]] || grep -m 1 -vwF "$(scontrol show hostnames "$nodes")" "$first/hosts" >>"$shared/names" || true
pset hosts --file "$shared/names" --resolve >"$shared/hosts"
sed -i "${count}q" "$shared/hosts"
keepers=$(awk '{ host[NR] = $1 } END { print host[1], host[int(NR / 2) + 1], $1 }' "$shared/hosts")

(
  unset "${!SLURM_NTASKS@}" "${!SLURM_NPROCS@}"
  "${step[@]}" --ntasks-per-node 1 --output "$shared/psetd-%N.log" \
    --task-epilog="$shared/epilog" "$shared/daemon" 2>&1
) | while read -r line; do # a node that Slurm has taken away never comes back to this job
  echo "$line"
  [[ $line != *"Node failure on "* ]] || retire "${line##* }" || true
done &
# At SIGTERM srun kills its step on all nodes, stand-ins included.
if await_shutdown; then answer_shutdown || true; fi &
answer=$!
exec {to_relay}> >(relay_output)
relay=$!

flush_output() {
  (trap '' PIPE && echo last >&"$to_relay") || true
  tail --pid $relay -s 0.05 -f /dev/null
}

finish() {
  flush_output
  [[ ! -e $shared/shut-down ]] || wait $answer || true # the status may be the shutdown's work
  if [[ ! ${adding-} ]] && goes_again; then requeue || true; fi
  exit "$status"
}

# One bad node fails the start of a whole step, in spite of --no-kill. Only bad input would recur.
if [[ ! -d $1 ]]; then
  look || true
  echo "$ends_at" >"$shared/ends-at"
  pset init --layout "$1" "${after[@]}" ${ends_at:+--ends-at "$ends_at"} >"$shared/begun" ||
    status=$(($? == 2 ? 2 : 75)) finish
  cat "$shared/begun"
fi
if read -r _ PSET_JOB_ID _ <"$first/begun"; then export PSET_JOB_ID; fi

{
  "${step[@]}" --output "$shared/output-%N.log" --open-mode=append --task-epilog="$shared/drain" \
    "${runner[@]}" "${@:2}" || has_started || aborted=yes
  (echo >&"$to_relay") || true
  [[ ! -d $1 ]] || { retire_added &>/dev/null; exit; }
  [[ ! ${aborted-} ]] || { end_once --status 75 --reason 'srun could not start every task'; exit; }
  end_by_exits
} &
program=$!
await_end_or_stall
if [[ $end ]]; then
  echo "$end"
  [[ ${PSET_GRACE-} == 0 ]] || # which timeout takes for no limit
    timeout "${PSET_GRACE:-30}" tail --pid $program -s 0.1 -f /dev/null || true # results may be on their way
  (end_in "$shared" 30s) || echo "no log in $shared shows the end; see $PSET_DIR on $keepers" >&2
elif [[ ! ${adding-} ]]; then
  flush
fi
finish
