// What /proc says of processes. One that is gone has no children and no libraries.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace pset::launch {

struct ProcessState {
  bool running = false;  // or waiting for a core or a disk
  bool stopped = false;  // by a signal, and not by a debugger
  bool dying = false;    // or dead
  bool dead = false;     // reaped or not
  bool forked = false;   // it has run no program of its own yet
  Duration cpu_time{};
  pid_t group = 0;
  pid_t session = 0;
  uint32_t ignored = 0;  // of signals 1 to 31; the lowest bit is 1's
  uint32_t caught = 0;
};

// As much as can be read.
[[nodiscard]] std::string contents_of(const std::string& path);
[[nodiscard]] ProcessState state_of(pid_t pid);
[[nodiscard]] bool has_running_thread(pid_t pid);
[[nodiscard]] std::vector<pid_t> children_of(pid_t pid);
// The process, and then all its descendants.
[[nodiscard]] std::vector<pid_t> family_of(pid_t pid);
void signal_descendants(pid_t pid, int signal);
[[nodiscard]] std::vector<pid_t> all_processes();
// Readable once the process has exited. None before Linux 5.3.
[[nodiscard]] Descriptor watch_exit(pid_t pid);
// This process's, but for standard input.
[[nodiscard]] std::vector<int> open_descriptors();
// Another's, likewise.
[[nodiscard]] std::vector<int> descriptors_of(pid_t pid);

struct PipeEnd {
  using Id = std::array<uint64_t, 3>;
  Id id{};
  bool writes = false;
  bool named = false;
};
// Nothing if that descriptor is no pipe.
[[nodiscard]] std::optional<PipeEnd> pipe_end(pid_t pid, int number);
// Of a pipe that has no name. It also knows of writers whose descriptors /proc hides from us.
[[nodiscard]] bool has_writer(pid_t pid, int number);

enum class MpiLibrary : uint8_t {
  kNone,
  kLoaded,
  kCutOff  // loaded, and without the variables that would lead it to us
};
[[nodiscard]] MpiLibrary mpi_library_of(pid_t pid);

}  // namespace pset::launch
