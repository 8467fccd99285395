// Which daemons are each other's neighbours in the tree, as their messages show.
#pragma once

#include "overlay/message.hpp"

namespace pset {

// Whether it is a parent's routine beat, and not an observer's copy.
[[nodiscard]] inline bool is_parents_beat(const Message& message) {
  const auto* down = std::get_if<Down>(&message.body);
  const auto* beat = down ? std::get_if<Beat>(&down->wave->question) : nullptr;
  return beat && beat->routine && down->arc != Arc();
}

// Without a standby, a witness's open link holds a verdict back until TCP's next retry.
[[nodiscard]] inline bool needs_standby(const Message& message) {
  return is_parents_beat(message) || std::holds_alternative<Echo>(message.body);
}

}  // namespace pset
