// How many local connections a daemon can afford. The rest of its descriptors are for its links,
// its probes and its disk, without which it would drop out of the job or make others seem dead.
#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

namespace pset {

struct DescriptorBudget {
  size_t limit = 0;        // of descriptors
  size_t newcomers = 0;    // are welcome up to so many connections
  size_t connections = 0;  // the rest is for those who come back, and those who are turned away

  // An operator can change the limit at any time.
  [[nodiscard]] static DescriptorBudget current() {
    constexpr size_t kInAConnection = 3;
    rlimit files{RLIM_INFINITY, RLIM_INFINITY};
    ::getrlimit(RLIMIT_NOFILE, &files);
    const size_t limit = files.rlim_cur;
    const size_t reserve = std::clamp<size_t>(limit / 4, 48, 2048);
    const size_t connections =
        std::max<size_t>((limit - std::min(limit, reserve)) / kInAConnection, 2);
    return {limit, connections - std::max<size_t>(connections / 16, 1), connections};
  }
};

}  // namespace pset
