#include "client/absentees.hpp"

#include <algorithm>

namespace pset {
namespace {

// Each look counts as one step however late it comes, so a suspension counts for little.
constexpr int kStepsInALimit = 8;
constexpr Duration kShortestStep = std::chrono::milliseconds(10);

}  // namespace

Runs Absentees::look(Time now, Duration limit,
                     const std::map<ProcessId, AttachmentPointer>& members) {
  if (limit == Duration() || (due_ != kNever && now < due_)) return {};
  const Duration step = std::max(limit / kStepsInALimit, kShortestStep);
  due_ = now + step;
  expected_ = false;
  Runs absentees;
  for (const auto& [id, member] : members) {
    if (!member->attendance.has_unattended_arrival()) {
      member->away = {};
      continue;
    }
    expected_ = true;
    // The first step may have begun before its last call ended.
    if (member->away >= limit) append(absentees, id.value);
    member->away += step;
  }
  return absentees;
}

}  // namespace pset
