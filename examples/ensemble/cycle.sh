#!/bin/sh
# Cycles of an ensemble: each runs four forecasts from the last analysis, and takes their mean.
# docs/ensembles.md says how to run it. It runs in run/driver, beside the other worlds' folders.
#
# The script is itself a world, so a fault or a requeue runs it again from the top. That is safe,
# since it keeps each analysis, and starts only the worlds that the job does not know yet.
set -eu
trap 'exit 75' TERM # at a time limit, so that the job is requeued

run=$(dirname "$PWD")
analysis=
for cycle in 1 2 3; do
  # Later forecasts have begun from that file, so a forecast that failed must not change it now.
  if [ -e "analysis$cycle" ]; then
    analysis=$PWD/analysis$cycle
    continue
  fi

  for copy in 0 1 2 3; do
    name=forecast$cycle.$copy
    pset worlds "$name" >/dev/null 2>&1 ||
      pset start "$name" --ranks 2 --parameter "$analysis" --wait 1h >/dev/null
  done

  set --
  for copy in 0 1 2 3; do
    name=forecast$cycle.$copy
    pset wait --world "$name" --patience 10m >/dev/null && status=0 || status=$?
    case $status in
      0) set -- "$@" "$run/$name/forecast" ;;
      75) exit 75 ;; # it has saved its state, and goes on in the requeued job
      125) exit 1 ;; # pset could not tell
      *) echo "cycle $cycle goes on without $name" ;;
    esac
  done
  [ $# -gt 0 ]

  analysis=$PWD/analysis$cycle
  awk -v count=$# '{ sum[FNR] += $1 }
    END { for (cell = 1; cell in sum; cell++) printf "%.17g\n", sum[cell] / count }' \
    "$@" >"draft.$PSET_STAMP"
  mv "draft.$PSET_STAMP" "$analysis"
  awk -v words="cycle $cycle: the mean of $# forecasts begins with" \
    'NR == 1 { printf "%s %.6f\n", words, $1 }' "$analysis"
done
