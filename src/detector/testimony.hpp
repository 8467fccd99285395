// What a witness tells the coordinator of another node's kernel.
#pragma once

#include <vector>

#include "base/codec.hpp"

namespace pset {

// A verdict needs so many, or all that there are.
constexpr uint32_t kWitnesses = 3;

struct Testimony {
  NodeId witness;
  NodeId node;
  Duration silent{};   // for so long, no probe found its daemon's port open
  bool ended = false;  // and then one did

  [[nodiscard]] bool valid() const {
    return witness.value < kMaxNodes && node.value < kMaxNodes && silent >= Duration() &&
           silent <= std::chrono::years(10);
  }
  PSET_FIELDS(witness, node, silent, ended)
};

// Passed up the tree at once. Witnesses repeat themselves, so it may be lost.
struct Testimonies {
  std::vector<Testimony> given;
  uint8_t hops = 0;  // the most links that any of them has crossed

  PSET_FIELDS(given, hops)
};

}  // namespace pset
