#include "directory/request.hpp"

#include "base/overloaded.hpp"

namespace pset {

Bitmap Drain::nodes() const {
  Bitmap all = others;
  all.set(node);
  return all;
}

Urgency urgency_of(const Request& request) {
  return std::visit(Overloaded{[](const Attach&) { return Urgency::kComingOrGoing; },
                               [](const Leave&) { return Urgency::kComingOrGoing; },
                               [](const DeclareSlots&) { return Urgency::kComingOrGoing; },
                               [](const Publish&) { return Urgency::kChange; },
                               [](const Keep&) { return Urgency::kChange; },
                               [](const Reserve&) { return Urgency::kChange; },
                               [](const MemoryCheckpoint&) { return Urgency::kChange; },
                               [](const auto&) { return Urgency::kUrgent; }},
                    request.action);
}

size_t weight_of(const Request& request) {
  size_t bytes = sizeof(Request);
  if (const auto* attach = std::get_if<Attach>(&request.action)) bytes += attach->contact.size();
  if (const auto* publish = std::get_if<Publish>(&request.action)) {
    for (const Edit& edit : publish->edits) {
      bytes += sizeof(Edit) + edit.set.name.size() + edit.members.size() * sizeof(Run) +
               edit.parents.size() * sizeof(SetName);
    }
  }
  if (const auto* supervision = std::get_if<Supervision>(&request.action))
    bytes += supervision->exits.size() * sizeof(RankExit);
  return bytes;
}

std::string_view to_string(Cause cause) {
  switch (cause) {
    case Cause::kCrashed:
      return "crashed";
    case Cause::kFrozen:
      return "frozen";
    case Cause::kNodeSilent:
      return "node silent";
    case Cause::kNodeRetired:
      return "node retired";
    case Cause::kDrained:
      return "drained";
    case Cause::kLeft:
      return "left";
    case Cause::kNeverCame:
      return "never came";
    case Cause::kRejoined:
      return "rejoined";
    case Cause::kNodeDead:
      return "node declared dead";
    case Cause::kNodeRebooted:
      return "node rebooted";
    case Cause::kMissedMeeting:
      return "missed a meeting";
    case Cause::kNeighbour:
      return "neighbour failed";
  }
  return "unknown cause";
}

std::string to_string(const SetName& set) {
  return fmt::format("{}@{}", set.name, set.version.value);
}

}  // namespace pset
