// What one change did to ranks, in terms of nodes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "directory/directory.hpp"

namespace pset::cli {

struct Move {
  std::string set;             // never a union
  Runs ranks;                  // in the old version if they were dropped, and else in the new
  std::optional<NodeId> from;  // nothing if they were vacant, or are new
  std::optional<NodeId> to;    // nothing if they are vacant now, or dropped
  bool dropped = false;        // by a set that shrinks
};

// Calls `visit(ProcessId, Cause)` for each process that departs in the change.
template <class Visit>
void for_each_departure(const Change& change, Visit visit) {
  for (const Departed& departed : change.departed) {
    for_each_number(departed.processes, [&](uint32_t id) { visit(ProcessId(id), departed.cause); });
  }
}

// The ranks that lost their process or got a spare. `after` has the change applied.
[[nodiscard]] std::vector<Move> moves_of(const Change& change, const View& before,
                                         const Directory& after);

}  // namespace pset::cli
