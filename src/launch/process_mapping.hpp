// PMI_process_mapping, from which MPICH learns which ranks share a node.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace pset::launch {

// MPICH 4.0 takes this much, and aborts on 900 bytes.
constexpr size_t kMaxShortMappingBytes = 600;

// Numbers the nodes from 0 in the order of their first ranks. A node that takes over all of
// another's ranks thus takes its number too, and the mapping stays as short as it was.
[[nodiscard]] std::vector<uint32_t> renumber_nodes(std::vector<uint32_t> nodes);

// "(vector,(first node,nodes,ranks on each),...)", which repeats until it covers all ranks. Nothing
// if that is not below `limit_bytes`: each rank of MPICH then asks for every rank's host name.
[[nodiscard]] std::optional<std::string> process_mapping(std::span<const uint32_t> nodes,
                                                         size_t limit_bytes);

}  // namespace pset::launch
