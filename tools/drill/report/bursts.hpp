// How long the job took to settle after its faults, worked out afterwards from the history.
#pragma once

#include <set>

#include "check/evidence.hpp"

namespace pset::drill {

// Strikes that each came before the job had settled from the one before, or within the
// `over_s` window of one of them.
struct Burst {
  std::set<uint32_t> occurrences;
  Nanos first{};
  Nanos last{};
  Nanos end{};  // the next burst's first strike, or the end of the run

  bool has_majority = true;
  // When the slowest connected process held the final view; nothing if one never did.
  std::optional<Nanos> viewed;
  // When the slowest had left its meeting; nothing if none was due, or one was never completed.
  std::optional<Nanos> rebuilt;
  bool rebuild_overdue = false;
  uint32_t versions = 0;
  uint32_t rounds = 0;

  [[nodiscard]] bool settled() const { return viewed && !rebuild_overdue; }
};

// In order of time. Only the last can be unsettled.
[[nodiscard]] std::vector<Burst> find_bursts(const Evidence& evidence);

// When the first meeting of every group had ended for all; nothing if there is none.
[[nodiscard]] std::optional<Nanos> first_meetings_end(const Evidence& evidence);

}  // namespace pset::drill
