// Notices a rank that hangs in finding or loading a file, as when its wrapper starts a program from
// a mount that hangs.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <span>

#include "base/ids.hpp"
#include "launch/world/ranks.hpp"
#include "os/background_call.hpp"

namespace pset::launch {

class ExecWatch {
 public:
  // What shows that a rank is stuck.
  enum class Proof : uint8_t {
    kWholeRank,  // all of its processes are in lookups, or wait for each other
    kAnyProcess  // one of its processes is in a lookup, though that may be only a helper
  };

  // True if the last two looks have found one of the ranks at those positions stuck in the same
  // calls. Call it again and again.
  [[nodiscard]] bool is_one_stuck(Time now, const Ranks& ranks, std::span<const size_t> positions,
                                  Proof proof);

 private:
  using Calls = std::set<std::map<pid_t, uint64_t>>;  // by rank: how often each process has slept

  // On a thread, since older kernels make a look at such a process wait with it.
  Errand<Calls> look_;
  Time look_at_;
  Calls calls_;
  bool is_one_stuck_ = false;
};

}  // namespace pset::launch
