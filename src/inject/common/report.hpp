// The preloaded library's way to the launcher, and to the functions that it stands in front of.
#pragma once

#include <dlfcn.h>

#include <string_view>

#include "inject/common/c_library.hpp"
#include "local/rank_report.hpp"

namespace pset::mend {

using launch::Report;

// From the environment with which this process started, since a program may empty that.
struct Launcher {
  std::array<char, 128> setting{};  // NAME=VALUE; empty if there is no launcher
  uint32_t position = 0;
  int world_size = 0;
  launch::ReportAddress address;
  launch::ReportAddress warden;
};
[[nodiscard]] const Launcher& launcher();

// False if no launcher listens. It keeps errno, and is safe in a signal handler and after vfork.
bool tell(Report report);
inline bool tell(Report::Kind kind, int value = 0, int child = 0) {
  return tell({kind, value, child});
}

// The start of /proc/PID/stat. If that is hidden, the name is empty and all fields are 0. It
// allocates nothing.
class ProcessStat {
 public:
  explicit ProcessStat(pid_t pid);

  [[nodiscard]] std::string_view name() const;
  // Fields are numbered as in proc(5). Only those from 4 to 11 are sure to have been read.
  [[nodiscard]] int64_t field(int number) const;

 private:
  std::array<char, 256> text_{};
};

// Says that this process is its rank's program. Call it before MPI starts.
void greet();

// Exits, and says why, unless a world of that size is the launcher's. It is safe after vfork.
void refuse_wrong_world(int size);

// Call it before an exec, since the next program may report nothing.
void retract_reports();

// The C library's function, or another preloaded library's. It is looked up as we are loaded, since
// a signal handler may call it, or earlier if another library's constructor does.
#define PSET_NEXT(name)                                                                        \
  auto* next_##name() {                                                                        \
    static auto* const found = reinterpret_cast<decltype(&::name)>(::dlsym(RTLD_NEXT, #name)); \
    return found;                                                                              \
  }                                                                                            \
  [[maybe_unused]] const bool has_##name = next_##name() != nullptr

#define PSET_EXPORTED extern "C" [[gnu::visibility("default")]]

}  // namespace pset::mend
