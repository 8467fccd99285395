// Notices a process below the launcher that hangs in finding or loading a file, as when a
// wrapper starts a program from a mount that hangs.
#pragma once

#include <sys/types.h>

#include <set>

#include "base/ids.hpp"
#include "launch/errand.hpp"

namespace pset::launch {

class ExecWatch {
 public:
  // True if the last two looks have found a process in the same call. Call it again and again.
  [[nodiscard]] bool is_one_stuck(Time now);

 private:
  using Calls = std::set<std::pair<pid_t, uint64_t>>;  // with how often each process has slept

  // On a thread, since older kernels make a look at such a process wait with it.
  Errand<Calls> look_;
  Time look_at_;
  Calls calls_;
  bool is_one_stuck_ = false;
};

}  // namespace pset::launch
