#include "proctrack/group_kill.hpp"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "os/procfs.hpp"

namespace pset::launch {

bool Wire::is_cut() const {
  pollfd look{.fd = read_end.get()};
  return poll(&look, 1, 0) > 0;
}

// A copy of the descriptor would not do: whom it signals belongs to the open file.
Descriptor Wire::open_again(int mode) const {
  const std::string path = fmt::format("/proc/self/fd/{}", read_end.get());
  return Descriptor(::open(path.c_str(), mode | O_NONBLOCK | O_CLOEXEC));
}

Result<GroupTie> GroupTie::open(const std::vector<Wire>& wires) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("make a pipe");
  GroupTie tie;
  for (const int end : ends) tie.ends_.emplace_back(Descriptor(end), SIGKILL);
  for (const Wire& wire : wires) {
    if (!tie.ends_.emplace_back(wire.open_again(O_RDONLY), wire.signal).first)
      return fail_errno("open a pipe");
  }
  return tie;
}

bool GroupTie::bind(pid_t group) const {
  const f_owner_ex victim{F_OWNER_PGRP, group};
  return std::ranges::all_of(ends_, [&](const auto& one) {
    const auto& [end, signal] = one;
    return fcntl(end.get(), F_SETOWN_EX, &victim) == 0 && fcntl(end.get(), F_SETSIG, signal) == 0 &&
           fcntl(end.get(), F_SETFL, O_ASYNC) == 0;
  });
}

// A later job's process may have inherited a rank's environment, and so write to us too.
void GroupTies::tie_group_of(pid_t leader) {
  pid_t ancestor = leader;
  // By group too, since `hidepid` may hide an ancestor's parent.
  while (ancestor > 0 && ancestor != getpid() && !ties_.contains(getpgid(ancestor)))
    ancestor = state_of(ancestor).parent;
  if (ancestor > 0) return tie(leader);
  // A daemon's leader forks once more and exits, and its child is then ours.
  for (const pid_t child : children_of(getpid())) tie(getpgid(child));
}

void GroupTies::sweep() {
  // To close an end of a cut wire signals the groups again, which would pass for another's stop.
  if (std::ranges::none_of(wires_, &Wire::is_cut))
    std::erase_if(ties_,
                  [](const auto& one) { return kill(-one.first, 0) != 0 && errno == ESRCH; });
  for (const pid_t pid : family_of(getpid(), Threads::kFirst)) tie(getpgid(pid));
}

void GroupTies::untie_all() {
  for (const auto& [group, tie] : ties_) std::ignore = tie.bind(0);
}

void GroupTies::tie(pid_t group) {
  if (group <= 1 || group == getpgrp() || ties_.contains(group)) return;
  if (auto made = make(); made && made->bind(group)) keep(group, *std::move(made));
}

}  // namespace pset::launch
