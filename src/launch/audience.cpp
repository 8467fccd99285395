#include "launch/audience.hpp"

#include <csignal>

#include "launch/proc_files.hpp"

namespace pset::launch {
namespace {

bool has(uint32_t signals, int signal) { return (signals >> (signal - 1) & 1) != 0; }

bool heeds(pid_t pid, const ProcessState& state, int warning) {
  // With a trap on EXIT, bash catches every deadly signal, but only to run that and die.
  const bool catches_all = has(state.caught, SIGVTALRM);
  return has(state.ignored, warning) || (has(state.caught, warning) && !catches_all) ||
         mpi_library_of(pid) != MpiLibrary::kNone;
}

}  // namespace

std::vector<pid_t> audience_of(pid_t rank, int warning) {
  std::vector<pid_t> audience;
  // Each with whether a process above it heeds the warning.
  for (std::vector<std::pair<pid_t, bool>> left{{rank, false}}; !left.empty();) {
    const auto [pid, led] = left.back();
    left.pop_back();
    const ProcessState state = state_of(pid);
    if (state.session != rank) continue;
    const bool told = led || heeds(pid, state, warning);
    if (told) audience.push_back(pid);
    for (const pid_t child : children_of(pid)) left.emplace_back(child, told);
  }
  return audience;
}

}  // namespace pset::launch
