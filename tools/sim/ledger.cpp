#include "sim/ledger.hpp"

#include "sim/violation.hpp"

namespace pset::sim {

void Ledger::synced(Machine machine, const Write& write) {
  Index index = write.first;
  for (const EntryPointer& entry : write.entries) {
    if (index > last()) {
      std::vector<bool>& holders = holders_[{index, entry->term}];
      if (machine >= holders.size()) holders.resize(machine + 1);
      holders[machine] = true;
      if (entry->roster) absences_[index].merge(entry->roster->absent);
    }
    index = index.next();
  }
}

bool Ledger::applied(Machine machine, const Applied& applied) {
  if (applied.index <= last()) {
    check_same(machine, applied.index, applied.entry);
    return false;
  }
  if (applied.entry->genesis) {
    // It is applied wherever it is held, with no vote. That is harmless only if it shows nothing.
    const auto shows_nothing = [](const Change& change) {
      return change.sets.empty() && change.attached.empty() && change.outcomes.empty();
    };
    require(
        applied.index == Index(1) && std::ranges::all_of(applied.batch.changes, shows_nothing),
        "an entry that needs no vote is not the first, or shows a set, a process or an outcome");
  } else {
    check_majority_synced(machine, applied);
  }
  if (const auto& change = applied.entry->roster) {
    roster_ = roster_.changed(*change);
    Machines voters;
    roster_.voters().for_each(
        [&](NodeId seat) { voters.push_back(machine_at(roster_.host(seat).address)); });
    if (electorates_.empty() || voters != electorates_.back()) {
      electorates_.push_back(std::move(voters));
      if (!applied.entry->genesis) check_majority_synced(machine, applied);
    }
  }
  entries_.push_back(applied.entry);
  if (keeps_states_) past_.add(applied, roster_);
  return true;
}

Bitmap Ledger::absent_or_nearly() const {
  Bitmap absent = roster_.absent();
  for (const auto& [index, seats] : absences_) {
    if (index > last()) absent.merge(seats);
  }
  return absent;
}

void Ledger::check_write(Machine machine, Index applied, const Write& write) const {
  if (write.archive) past_.check_archive(machine, *write.archive);
  if (write.snapshot) past_.check_snapshot(machine, *write.snapshot);
  Index index = write.first;
  for (const EntryPointer& entry : write.entries) {
    if (index <= applied) check_same(machine, index, entry);
    index = index.next();
  }
}

void Ledger::check_same(Machine machine, Index index, const EntryPointer& entry) const {
  const EntryPointer& first = entries_[index.value - 1];
  require(entry == first || encode(*entry) == encode(*first),
          "two entries at one index: n{} has term {} at {}, where term {} was committed", machine,
          entry->term.value, index.value, first->term.value);
}

void Ledger::check_majority_synced(Machine machine, const Applied& applied) const {
  const auto found = holders_.find({applied.index, applied.entry->term});
  const Machines& voters = electorates_.back();
  const size_t count = std::ranges::count_if(voters, [&](Machine voter) {
    return found != holders_.end() && voter < found->second.size() && found->second[voter];
  });
  require(count >= majority_of(voters.size()),
          "shown before a majority synced: n{} applied entry {}, synced by {} of {}", machine,
          applied.index.value, count, voters.size());
}

}  // namespace pset::sim
