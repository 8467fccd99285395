// Notices a rank that hangs in finding or loading a file, as when its wrapper starts a program from
// a mount that hangs.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>

#include "base/ids.hpp"
#include "os/background_call.hpp"
#include "proctrack/process_tree.hpp"

namespace pset::launch {

class ExecWatch {
 public:
  // True if the last two looks have found all processes of one of the `count` ranks in the same
  // calls: lookups, or waits for each other. Call it again and again.
  [[nodiscard]] bool is_one_stuck(Time now, const Ranks& ranks, size_t count);

 private:
  using Calls = std::set<std::map<pid_t, uint64_t>>;  // by rank: how often each process has slept

  // On a thread, since older kernels make a look at such a process wait with it.
  Errand<Calls> look_;
  Time look_at_;
  Calls calls_;
  bool is_one_stuck_ = false;
};

}  // namespace pset::launch
