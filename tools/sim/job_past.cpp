#include "sim/job_past.hpp"

#include "base/hash.hpp"
#include "directory/applied_state.hpp"
#include "sim/violation.hpp"

namespace pset::sim {

void JobPast::add(const Applied& applied, const Roster& roster) {
  PSET_ASSERT(apply_entry(directory_, applied.index, applied.entry->time, applied.entry->batch));
  for (const Change& change : applied.batch.changes) {
    for (const Attached& row : change.attached.rows()) attached_[row.process] = row;
    for (const Met& met : change.met) last_meetings_[met.set] = met.meeting;
  }
  steps_.push_back({applied, roster, hash_bytes(encode(directory_))});
}

const JobPast::Step& JobPast::at(Index index) const {
  require(index.value <= steps_.size(), "a snapshot or an archive has the uncommitted entry {}",
          index.value);
  return steps_.at(index.value - 1);
}

void JobPast::check_state(Machine machine, Index index, const Directory& directory) const {
  require(hash_bytes(encode(directory)) == at(index).directory,
          "wrong snapshot: n{}'s directory at entry {} is not what the log makes", machine,
          index.value);
}

void JobPast::check_snapshot(Machine machine, const SnapshotParts& parts) const {
  const Result<SnapshotPointer> joined = join(parts);
  const Result<AppliedState> state = joined.and_then(
      [](const SnapshotPointer& snapshot) { return decode<AppliedState>(snapshot->state); });
  require(state.has_value(), "wrong snapshot: n{}'s can't be read", machine);
  const Snapshot& snapshot = **joined;
  check_state(machine, snapshot.index, state->directory);
  require(encode(snapshot.roster) == encode(at(snapshot.index).roster) &&
              at(snapshot.roster_index).applied.entry->roster,
          "wrong snapshot: n{}'s roster at entry {} is not the log's", machine,
          snapshot.index.value);
  for (Index index(1); index <= snapshot.index; index = index.next()) {
    const Entry& entry = *at(index).applied.entry;
    require(position_in(snapshot.term_starts, index).term == entry.term &&
                (!entry.roster || index <= snapshot.roster_index),
            "wrong snapshot: n{}'s misses the term or the roster of entry {}", machine,
            index.value);
  }
  for (const Attached& row : state->live.rows()) {
    require(encode(row) == encode(attached_.at(row.process)),
            "wrong snapshot: n{}'s has another record of p{}", machine, row.process.value);
  }
}

std::string JobPast::essence(Index index, const Entry& entry, Batch batch) const {
  for (Change& change : batch.changes) {
    std::erase_if(change.met, [&](const Met& met) {
      return met.meeting != 1 && met.meeting != last_meetings_.at(met.set);
    });
  }
  std::erase_if(batch.changes,
                [](const Change& change) { return encode(change) == encode(Change{}); });
  const bool new_term = index == Index(1) || at(index.previous()).applied.entry->term != entry.term;
  if (batch.changes.empty() && !entry.roster && !new_term) return "";
  Entry left = entry;
  left.batch = encode(batch);
  return encode(left);
}

void JobPast::check_archive(Machine machine, const Stretch& stretch) const {
  auto kept = stretch.entries.begin();
  for (Index index = stretch.after.next(); index <= stretch.through; index = index.next()) {
    const Applied& truth = at(index).applied;
    const EntryPointer entry =
        kept != stretch.entries.end() && kept->index == index ? kept++->entry : nullptr;
    if (entry == truth.entry) continue;
    const std::string found =
        entry ? essence(index, *entry, decode<Batch>(entry->batch).value()) : "";
    require(found == essence(index, *truth.entry, truth.batch),
            "lost history: n{}'s archive lacks some of entry {}", machine, index.value);
  }
  require(kept == stretch.entries.end(), "n{}'s archive has entries out of order", machine);
}

}  // namespace pset::sim
