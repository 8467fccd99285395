// What the launcher and the preloaded library share in order to watch MPI's connections.
#pragma once

#include <cstdint>

namespace pset::launch {

// The descriptor that $PMI_FD names. It is clear of those that wrapper scripts use.
constexpr int kPmiSocket = 40;

// The `value` of a report of the kind kAborts.
enum class AbortCause : int32_t {
  kProgram,           // it has called MPI_Abort
  kBrokenConnection,  // the rank goes on, but has lost messages
  kLostLastMessage    // likewise, but in MPI_Finalize, where perhaps nobody waits for them
};

}  // namespace pset::launch
