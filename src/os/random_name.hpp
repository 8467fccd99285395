// Names that no other user of the node can guess, and so take first.
#pragma once

#include <fmt/format.h>

#include <random>
#include <string>

namespace pset::launch {

[[nodiscard]] inline std::string random_name() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

}  // namespace pset::launch
