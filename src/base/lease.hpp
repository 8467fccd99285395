// What a node knows of its own lease, and of those of ousted nodes. docs/protocol.md has the rules.
#pragma once

#include "base/ids.hpp"

namespace pset {

// By the node's own clock.
struct Lease {
  // Ranks may run until then, unless an entry up to `index` has ousted their slots.
  Time until;
  // From then on no rank runs whose slot an entry up to `index` has ousted.
  Time clear_at;
  Index index;
  NodeId seat{};  // `until` is only for slots of this one
  // As of `index`, a lost node's writes may still land: see directory/unfenced_nodes.hpp.
  bool has_unfenced = false;
  bool operator==(const Lease&) const = default;
};

}  // namespace pset
