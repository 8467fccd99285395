// Where an OS process stands among the others, as /proc tells it.
#pragma once

#include <sys/types.h>

#include <vector>

namespace pset {

struct Kinship {
  // Its id and its session's in our own pid namespace, and then in each that is nested in it.
  // A process that is outside ours has just a 0.
  std::vector<pid_t> pids;
  std::vector<pid_t> sessions;
  pid_t parent = 0;  // 0 if unknown

  [[nodiscard]] static Kinship of(pid_t pid);
};

}  // namespace pset
