#include "launch/audience.hpp"

#include <csignal>

#include "launch/proc_files.hpp"

namespace pset::launch {
namespace {

bool has(uint32_t signals, int signal) { return (signals >> (signal - 1) & 1) != 0; }

// With a trap on EXIT, bash catches every deadly signal, but only to run that and die.
bool handles(const ProcessState& state, int warning) {
  return has(state.caught, warning) && !has(state.caught, SIGVTALRM);
}

bool heeds(pid_t pid, const ProcessState& state, int warning) {
  return has(state.ignored, warning) || handles(state, warning) ||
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

std::vector<pid_t> handlers_of(pid_t rank, int warning) {
  std::vector<pid_t> handlers = audience_of(rank, warning);
  std::erase_if(handlers, [&](pid_t pid) { return !handles(state_of(pid), warning); });
  return handlers;
}

}  // namespace pset::launch
