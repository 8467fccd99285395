// Describing a world to libpmix.
#pragma once

#include <pmix.h>

#include "launch/pmi/pmix_process.hpp"

namespace pset::launch {

[[nodiscard]] pmix_proc_t process_of(const World& world, uint32_t rank);
[[nodiscard]] std::string host_name();

// The maps, of which ranks each node has, cost 0.2 s and hundreds of megabytes at 40,000 ranks.
enum class Maps : uint8_t {
  kNone,
  kAtFirstCall,  // which a rank of MPICH never makes
  kAtOnce
};

// `folder` is for the ranks' files.
[[nodiscard]] Registered register_world(const World& world, const std::string& folder, Maps maps);

}  // namespace pset::launch
