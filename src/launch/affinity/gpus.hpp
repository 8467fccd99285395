// The GPUs that a launcher may use, and the variables that show a rank only some of them.
#pragma once

#include <string>
#include <vector>

#include "launch/affinity/topology.hpp"
#include "os/spawn.hpp"

namespace pset::launch {

class Gpus {
 public:
  Gpus() = default;
  // One vendor's: those that our own variables list, or else all that were `found`.
  explicit Gpus(const std::vector<Gpu>& found);

  [[nodiscard]] size_t size() const { return names_.size(); }
  // For `count` of them. The first comes again after the last.
  [[nodiscard]] Variables variables_for(size_t first, size_t count) const;

 private:
  std::vector<std::string> names_;
  std::vector<const char*> filters_;  // the first takes names, and each other picks from its list
  Variables numbering_;               // has the vendor's library count as Gpu::index does
};

}  // namespace pset::launch
