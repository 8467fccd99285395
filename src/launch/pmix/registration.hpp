// Describing a world to libpmix.
#pragma once

#include "launch/pmix_messages.hpp"

namespace pset::launch {

[[nodiscard]] std::string host_name();
// `folder` is for the ranks' files.
[[nodiscard]] Registered register_world(const World& world, const std::string& folder);

}  // namespace pset::launch
