#!/usr/bin/env python3
"""Checks a folder of records, from any number of machines, against each promise."""
import argparse
import sys
from collections import Counter
from pathlib import Path
from typing import Callable

import history
import lives
import loops
import meetings
import partitions
import rosters
import values
import versions
import worlds
from record import Record, load

PROMISES: dict[str, Callable[[Record], versions.Verdicts]] = {check.__name__: check for check in (
    versions.one_list, versions.one_order, versions.unique_ids, versions.whole_repairs,
    versions.durable_majority, versions.nothing_lost, versions.never_older, versions.fresh_latest,
    versions.explicit_gaps, versions.honest_publish, partitions.learns_after_heal,
    partitions.recovers, partitions.meetings_resume, partitions.minority_refuses,
    partitions.prompt_refusal, partitions.minority_answers, partitions.restart_waits,
    partitions.absence_is_recorded, partitions.torn_tails_are_cut, meetings.no_mixed_versions,
    meetings.everyone_arrived, meetings.all_or_none, meetings.nothing_later_first,
    lives.no_false_eviction, lives.outlives_restart, lives.dead_are_replaced,
    lives.leaving_uses_no_spare, lives.ends_for_all, versions.no_library_errors,
    lives.rides_through, lives.steppers_keep_up,
    lives.declared_dead_go, lives.jobs_stay_apart, values.only_current_commits,
    values.last_commit_is_told, values.values_are_kept, loops.never_hangs, worlds.one_world,
    worlds.old_world_is_gone, worlds.whole_nodes, partitions.nothing_before_its_sync,
    meetings.everyone_stopped, meetings.checks_come_true, history.history_reads_back,
    history.log_tells_every_version, history.log_stays_small,
    history.repeats_outlive_compaction, rosters.roster_never_shrinks,
    rosters.only_the_long_silent_expire, rosters.dead_seats_go, rosters.quorum_holds,
    rosters.expired_nodes_return, rosters.retired_nodes_stay_out, lives.late_members_go,
    worlds.fenced_first, worlds.only_the_lost_are_fenced)}


def report(record: Record) -> bool:
    """Prints a line for each promise. A record in which no meeting held does not pass."""
    counts = Counter((call.op, call.status) for call in record.calls)
    for op in sorted({op for op, _ in counts}):
        print(f"{op:8}", ", ".join(f"{n} {status}" for (o, status), n in counts.most_common()
                                   if o == op))
    passed = counts["rebuild", "OK"] + counts["world", "OK"] > 0
    if not passed:
        print("BROKEN no meeting held, so the record shows too little")
    for name, promise in PROMISES.items():
        verdicts = list(promise(record))
        broken = [verdict for verdict in verdicts if verdict]
        word = "BROKEN" if broken else "held" if verdicts else "untried"
        print(f"{word:8}{name:29}{len(verdicts) - len(broken)} of {len(verdicts)} cases")
        for verdict in broken[:3]:
            print("   ", verdict)
        passed = passed and not broken
    slowest = max((took for *_, took in partitions.learning_times(record)), default=0)
    print(f"slowest to learn after a heal: {slowest:.2f} s; clock skew allowed: {record.skew} s")
    if unsynced := record.during("unsynced"):
        checks = [call.end for call in record.ops("check") if call.status == "CHANGED"]
        alarmed = sum(any(span.start < end < span.end for end in checks) for span in unsynced)
        print(f"loops stopped before the commit in {alarmed} of {len(unsynced)} held-up repairs")
    for span in record.during("foretold"):
        print(f"{span.size} versions shared an entry with their first meeting")
    return passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, help="searched for *.jsonl, subfolders too")
    parser.add_argument("--skew", type=float, required=True,
                        help="the most, in seconds, by which two writers' clocks differ")
    options = parser.parse_args()
    if not options.records.is_dir():
        parser.error(f"{options.records} is not a folder")
    return 0 if report(load(options.records, options.skew)) else 1


if __name__ == "__main__":
    sys.exit(main())
