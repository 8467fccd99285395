// Writes faults into the history as they begin and end, and remembers those in force.
#pragma once

#include <map>

#include "history/journal.hpp"

namespace pset::drill {

// When a change took effect: not before `from`, and surely by `by`.
struct Moment {
  Nanos from{};
  Nanos by{};
};

class FaultLog {
 public:
  explicit FaultLog(Journal& journal) : journal_(journal) {}

  [[nodiscard]] uint64_t new_id() { return ++last_id_; }

  // Gives the fault an id unless it has one, and returns it.
  uint64_t begin(Fault fault, Moment moment) {
    if (fault.id == 0) fault.id = new_id();
    fault.from = moment.from;
    fault.sure_from = moment.by;
    journal_.add(fault);
    ++changes_;
    return in_force_.emplace(fault.id, fault).first->first;
  }

  // Does nothing if the fault is not in force.
  void end(uint64_t id, Moment moment) {
    auto entry = in_force_.extract(id);
    if (entry.empty()) return;
    entry.mapped().sure_until = moment.from;
    entry.mapped().until = moment.by;
    journal_.add(entry.mapped());
    ++changes_;
  }

  [[nodiscard]] const std::map<uint64_t, Fault>& in_force() const { return in_force_; }
  // Goes up whenever in_force() changes.
  [[nodiscard]] uint64_t changes() const { return changes_; }

 private:
  Journal& journal_;
  std::map<uint64_t, Fault> in_force_;
  uint64_t last_id_ = 0;
  uint64_t changes_ = 0;
};

}  // namespace pset::drill
