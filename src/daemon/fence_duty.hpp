// Picks the one launcher that runs --fence-command. Every daemon reads that from its log, so if
// that launcher is lost, the entry that replaces it also names the next, with all that is left.
#pragma once

#include "local/supervision.hpp"
#include "node/node.hpp"

namespace pset {

// For this node's launcher, whose worlds are the versions of `set`.
[[nodiscard]] supervision::FenceDuty fence_duty(const Node& node, const std::string& set);

}  // namespace pset
