// What /proc says of processes. One that is gone has no children and no libraries.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace pset::launch {

struct ProcessState {
  bool stopped = false;  // by a signal, and not by a debugger
  bool dying = false;    // or dead
  bool dead = false;     // reaped or not
  pid_t session = 0;
};

[[nodiscard]] ProcessState state_of(pid_t pid);
[[nodiscard]] std::vector<pid_t> children_of(pid_t pid);
// The process, and then all its descendants.
[[nodiscard]] std::vector<pid_t> family_of(pid_t pid);
[[nodiscard]] std::vector<pid_t> all_processes();
// This process's, but for standard input.
[[nodiscard]] std::vector<int> open_descriptors();

enum class MpiLibrary : uint8_t {
  kNone,
  kLoaded,
  kCutOff  // loaded, and without the variables that would lead it to us
};
[[nodiscard]] MpiLibrary mpi_library_of(pid_t pid);

}  // namespace pset::launch
