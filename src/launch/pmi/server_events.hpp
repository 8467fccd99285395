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

// A connection of a rank in MPI_Finalize has broken, with bytes that may not have arrived.
struct LastMessageLost {
  uint32_t rank = 0;
  PSET_FIELDS(rank)
};

using ProtocolEvent =
    std::variant<RankInitialized, RankFinalized, RankAborted, FenceEntered, LastMessageLost>;

}  // namespace pset::launch
