#include "launch/audience.hpp"

#include <csignal>

#include "launch/bash_traps.hpp"
#include "launch/proc_files.hpp"

namespace pset::launch {
namespace {

bool has(uint32_t signals, int signal) { return (signals >> (signal - 1) & 1) != 0; }

// Few but bash with a trap on EXIT catch SIGVTALRM.
bool handles(pid_t pid, const ProcessState& state, int warning) {
  return has(state.caught, warning) &&
         (!has(state.caught, SIGVTALRM) || bash_has_trap(pid, warning).value_or(true));
}

bool heeds(pid_t pid, const ProcessState& state, int warning) {
  return has(state.ignored, warning) || handles(pid, state, warning) ||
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
  std::erase_if(handlers, [&](pid_t pid) { return !handles(pid, state_of(pid), warning); });
  return handlers;
}

std::set<pid_t> groups_of(pid_t rank) {
  std::set<pid_t> groups{rank};
  for (const pid_t pid : family_of(rank)) {
    if (const ProcessState state = state_of(pid); state.session == rank) groups.insert(state.group);
  }
  return groups;
}

}  // namespace pset::launch
