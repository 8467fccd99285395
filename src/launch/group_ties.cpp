#include "launch/group_ties.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "launch/proc_files.hpp"

namespace pset::launch {

Result<GroupTie> GroupTie::open() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("make a pipe");
  GroupTie tie;
  tie.ends_ = {Descriptor(ends[0]), Descriptor(ends[1])};
  return tie;
}

bool GroupTie::bind(pid_t group) const {
  const f_owner_ex victim{F_OWNER_PGRP, group};
  return std::ranges::all_of(ends_, [&](const Descriptor& end) {
    return fcntl(end.get(), F_SETOWN_EX, &victim) == 0 &&
           fcntl(end.get(), F_SETSIG, SIGKILL) == 0 && fcntl(end.get(), F_SETFL, O_ASYNC) == 0;
  });
}

// A later job's process may have inherited a rank's environment, and so write to us too.
void GroupTies::tie_group_of(pid_t leader) {
  pid_t ancestor = leader;
  while (ancestor > 0 && ancestor != getpid()) ancestor = state_of(ancestor).parent;
  if (ancestor > 0) return tie(leader);
  // A daemon's leader forks once more and exits, and its child is then ours.
  for (const pid_t child : children_of(getpid())) tie(getpgid(child));
}

void GroupTies::sweep() {
  std::erase_if(ties_, [](const auto& one) { return kill(-one.first, 0) != 0 && errno == ESRCH; });
  for (const pid_t pid : family_of(getpid(), Threads::kFirst)) tie(getpgid(pid));
}

void GroupTies::untie_all() {
  for (const auto& [group, tie] : ties_) std::ignore = tie.bind(0);
}

void GroupTies::tie(pid_t group) {
  if (group <= 1 || group == getpgrp() || ties_.contains(group)) return;
  if (auto made = GroupTie::open(); made && made->bind(group)) keep(group, *std::move(made));
}

}  // namespace pset::launch
