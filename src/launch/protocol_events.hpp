// What a node's PMI or PMIx server tells its launcher.
#pragma once

#include <string>
#include <variant>

#include "base/codec.hpp"

namespace pset::launch {

struct RankInitialized {
  uint32_t rank = 0;
  PSET_FIELDS(rank)
};

struct RankFinalized {
  uint32_t rank = 0;
  PSET_FIELDS(rank)
};

struct RankAborted {
  uint32_t rank = 0;
  int32_t status = 1;
  bool by_library = false;    // it has reported a fatal error on this node
  bool disconnected = false;  // which was that a connection broke
  PSET_FIELDS(rank, status, by_library, disconnected)
};

// All of the node's ranks are in a fence, and give these bytes.
struct FenceEntered {
  std::string bytes;
  PSET_FIELDS(bytes)
};

using ProtocolEvent = std::variant<RankInitialized, RankFinalized, RankAborted, FenceEntered>;

}  // namespace pset::launch
