// Request ids for attaches. Those of neighbouring ranks are neighbours too, so that a node's
// attaches go up as one request, and the log keeps one number for them all.
#pragma once

#include <unordered_map>

#include "base/hash.hpp"
#include "base/ids.hpp"

namespace pset {

class AttachIds {
 public:
  // `seed` must be random.
  explicit AttachIds(uint64_t seed) : base_(hash_number(0, seed)) {}

  // No id is given twice, however often a rank attaches.
  [[nodiscard]] RequestId next(uint32_t rank) {
    return RequestId(base_ + (given_[rank]++ << 32) + rank);
  }

 private:
  uint64_t base_;
  std::unordered_map<uint32_t, uint64_t> given_;  // how many, by rank
};

}  // namespace pset
