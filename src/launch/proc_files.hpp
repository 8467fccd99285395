// What /proc says of processes. One that is gone has nothing to say.
#pragma once

#include <sys/types.h>

#include <vector>

namespace pset::launch {

struct ProcessState {
  bool stopped = false;  // by a signal, and not by a debugger
  bool dying = false;
  bool dead = false;  // it only waits to be reaped
  pid_t session = 0;
};

[[nodiscard]] ProcessState state_of(pid_t pid);
[[nodiscard]] std::vector<pid_t> children_of(pid_t pid);
// The process, and then all its descendants.
[[nodiscard]] std::vector<pid_t> family_of(pid_t pid);
[[nodiscard]] std::vector<pid_t> all_processes();
[[nodiscard]] bool has_loaded_mpi(pid_t pid);

}  // namespace pset::launch
