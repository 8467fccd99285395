// PMI_process_mapping, from which MPICH learns which ranks share a node.
#pragma once

#include <optional>
#include <string>

#include "launch/policy/rank_map.hpp"

namespace pset::launch {

// MPICH 4.0 takes this much, and aborts on 900 bytes.
constexpr size_t kMaxShortMappingBytes = 600;

// "(vector,(first node,nodes,ranks on each),...)", which repeats until it covers all ranks. Nothing
// if that is not below `limit_bytes`: each rank of MPICH then asks for every rank's host name.
[[nodiscard]] std::optional<std::string> process_mapping(const NodeMap& nodes, size_t limit_bytes);

}  // namespace pset::launch
