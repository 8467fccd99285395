// Word that a repair is on its way, sent before its entry. It lets the members stop and arrive at
// the meeting on the new version, so that one entry can hold both that version and the outcome.
//
// It is not logged, and it is void if its entry turns out to be a later term's first. So no program
// is ever shown a version or a list from it.
#pragma once

#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "directory/view.hpp"

namespace pset {

struct Alarm {
  struct Doomed {
    SetName set;   // the version that will be superseded
    Runs joining;  // the spares that its successor takes in
    PSET_FIELDS(set, joining)
  };

  Index entry;  // that will make the successors. All before it are committed
  Runs leaving;
  std::vector<Doomed> sets;

  // Null if the name gets no new version.
  [[nodiscard]] const Doomed* find(std::string_view name) const;
  // An entry's later alarm repeats its earlier one, and adds the repairs of other sets.
  [[nodiscard]] std::pair<Index, size_t> order() const { return {entry, sets.size()}; }
  [[nodiscard]] bool evicts(ProcessId process) const;
  PSET_FIELDS(entry, leaving, sets)
};

// Whom the meetings on one version wait for.
class Guests {
 public:
  // Nothing unless the version is current, or is one that `alarm` foretells. `alarm` may be null,
  // and must outlive the result.
  [[nodiscard]] static std::optional<Guests> of(const SetName& set, const View& view,
                                                const Alarm* alarm);

  [[nodiscard]] bool has(ProcessId process) const;
  // Whether it is one of them, though the view still has it as a spare.
  [[nodiscard]] bool has_spare(ProcessId process) const;

 private:
  Guests(SetPointer current, const Alarm* alarm, const Alarm::Doomed* doomed)
      : current_(std::move(current)), alarm_(alarm), doomed_(doomed) {}

  SetPointer current_;
  const Alarm* alarm_;           // null if the version is the current one
  const Alarm::Doomed* doomed_;  // the same
};

}  // namespace pset
