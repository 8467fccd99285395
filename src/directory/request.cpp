#include "directory/request.hpp"

namespace pset {

Bitmap Drain::nodes() const {
  Bitmap all = others;
  all.set(node);
  return all;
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
  }
  return "unknown cause";
}

std::string to_string(const SetName& set) {
  return fmt::format("{}@{}", set.name, set.version.value);
}

}  // namespace pset
