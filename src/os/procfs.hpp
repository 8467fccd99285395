// What /proc says of processes. One that is gone has no children.
//
// A look can fail: we may have no descriptor left, or `hidepid` may hide a process of our own. So
// each answer is yes, no or unknown. Unknown must be tried again, and never taken for an end.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace pset::launch {

// Each flag is true only if it is known to be.
struct ProcessState {
  bool unknown = false;     // it has not been reaped, and only its session can be told
  bool stopped = false;     // by a signal, and not by a debugger
  bool dying = false;       // or dead
  bool dead = false;        // reaped or not
  bool forked = false;      // it has run no program of its own yet
  bool has_reaped = false;  // a child
  pid_t parent = 0;
  pid_t session = 0;
  uint32_t caught = 0;   // of signals 1 to 31; the lowest bit is 1's
  uint32_t ignored = 0;  // likewise
  uint32_t blocked = 0;  // likewise, by its first thread
  int wait_status = 0;   // of one that is dying; 0 if that is hidden or not yet settled
  uint64_t code_bytes = 0;
  uint64_t cpu_ticks = 0;  // used by it and by the children that it has reaped
};

struct Processes {
  std::vector<pid_t> seen;
  bool is_whole = true;     // or else a look has failed, and another may find more
  bool has_hidden = false;  // a process hides its children, for as long as it lives

  [[nodiscard]] bool is_none() const { return is_whole && seen.empty(); }
  [[nodiscard]] auto begin() const { return seen.begin(); }
  [[nodiscard]] auto end() const { return seen.end(); }
};

// Whose children count. Each thread costs a file, and a node's ranks may have thousands.
enum class Threads : uint8_t { kAll, kFirst };

// As much as can be read.
[[nodiscard]] std::string contents_of(const std::string& path);
// Its parent has reaped it. This look needs no file, and can't fail.
[[nodiscard]] bool is_gone(pid_t pid);
[[nodiscard]] ProcessState state_of(pid_t pid);
// To files and pipes, also through mappings; 0 if that can't be read.
[[nodiscard]] uint64_t bytes_written_by(pid_t pid);
[[nodiscard]] Processes threads_of(pid_t pid);
[[nodiscard]] Processes children_of(pid_t pid, Threads threads = Threads::kAll);
// The process, and then all its descendants.
[[nodiscard]] Processes family_of(pid_t pid, Threads threads = Threads::kAll);
// False if it may have missed some.
bool signal_descendants(pid_t pid, int signal);
[[nodiscard]] Processes all_processes();

}  // namespace pset::launch
