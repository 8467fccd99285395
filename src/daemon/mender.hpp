// Gathers patches for the holes in this node's archive. A node with holes has no vote, so it reads
// that history as its processes would: it borrows it from peers, who need no quorum to lend it.
#pragma once

#include "node/node.hpp"
#include "storage/holes.hpp"

namespace pset {

class Mender {
 public:
  // Call it after each flush of the node.
  void step(Node& node, Holes& holes);

 private:
  // Whether `patch_` is complete.
  [[nodiscard]] bool gather(Node& node);

  Stretch patch_;
};

}  // namespace pset
