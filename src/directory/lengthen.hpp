#pragma once

#include "base/runs.hpp"

namespace pset {

// Makes `head` hold `tail` too, if one run can.
inline bool lengthen(Run& head, const Run& tail) {
  const int64_t step = int64_t{tail.first} - head.at(head.count - 1);
  const auto fits = [&](const Run& run) { return run.count == 1 || run.stride == step; };
  if (step != static_cast<int32_t>(step) || !fits(head) || !fits(tail)) return false;
  head = {head.first, head.count + tail.count, static_cast<int32_t>(step)};
  return true;
}

}  // namespace pset
