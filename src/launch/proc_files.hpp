// What /proc says of processes. One that is gone has no children.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace pset::launch {

struct ProcessState {
  bool stopped = false;  // by a signal, and not by a debugger
  bool dying = false;    // or dead
  bool dead = false;     // reaped or not
  bool forked = false;   // it has run no program of its own yet
  pid_t parent = 0;
  pid_t session = 0;
  uint32_t caught = 0;   // of signals 1 to 31; the lowest bit is 1's
  uint32_t blocked = 0;  // likewise, by its first thread
  int wait_status = 0;   // of one that is dying; 0 if that is hidden or not yet settled
};

// Whose children count. Each thread costs a file, and a node's ranks may have thousands.
enum class Threads : uint8_t { kAll, kFirst };

// As much as can be read.
[[nodiscard]] std::string contents_of(const std::string& path);
[[nodiscard]] ProcessState state_of(pid_t pid);
[[nodiscard]] std::vector<pid_t> children_of(pid_t pid, Threads threads = Threads::kAll);
// The process, and then all its descendants.
[[nodiscard]] std::vector<pid_t> family_of(pid_t pid, Threads threads = Threads::kAll);
void signal_descendants(pid_t pid, int signal);
[[nodiscard]] std::vector<pid_t> all_processes();
// Statically, so that a preloaded library does not see its MPI_Init.
[[nodiscard]] bool has_mpi_linked_in(pid_t pid);

}  // namespace pset::launch
