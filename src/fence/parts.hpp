// How nodes' bytes lie in a fence's streams and in its result: each after its node and its length.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"
#include "base/result.hpp"

namespace pset::fence {

// What one node gave.
struct Part {
  NodeId node;
  std::string_view bytes;
};

[[nodiscard]] std::string write_part(const Part& part);
// Safe on any bytes. The parts point into `result`.
[[nodiscard]] Result<std::vector<Part>> read_parts(std::string_view result);

}  // namespace pset::fence
