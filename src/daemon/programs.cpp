#include "daemon/programs.hpp"

#include <algorithm>

#include "base/pidfd.hpp"
#include "directory/needs.hpp"

namespace pset {
namespace {

using supervision::Program;
using supervision::Standing;

Standing standing_of(const Program& program, const Directory& directory) {
  const ProcessTable& processes = directory.processes();
  if (processes.is_live(program.process))
    return processes.is_spare(program.process) ? Standing::kSpare : Standing::kMember;
  const std::optional<Cause> cause = processes.departure(program.process);
  // The directory forgets that a process which has gone was a spare.
  if (!cause || program.standing == Standing::kSpare) return program.standing;
  if (cause == Cause::kLeft) return Standing::kLeft;
  return cause == Cause::kCrashed ? Standing::kDetached : Standing::kEvicted;
}

// For a rank in whose session nothing is known to have attached.
Standing standing_of(Label label, const Directory& directory) {
  if (label.launch != 0 || label.rank >= directory.layout_ranks()) return Standing::kSpare;
  bool spare = false;
  for_each_number(directory.layout().spares, [&](uint32_t rank) { spare |= rank == label.rank; });
  return standing_of(Program{.process = id_of_rank(label.rank),
                             .standing = spare ? Standing::kSpare : Standing::kExpected},
                     directory);
}

}  // namespace

void Programs::add(ProcessId process, pid_t pid) {
  if (pid > 0) watch(::getsid(pid), {pid, process, Standing::kExpected});
}

void Programs::recall(const supervision::Rank& rank) {
  for (const Program& program : rank.programs) watch(rank.session, program);
}

void Programs::watch(pid_t session, const Program& program) {
  std::vector<Watched>& known = sessions_[session];
  const auto is_it = [&](const Watched& one) { return one.program.process == program.process; };
  if (std::ranges::any_of(known, is_it)) return;
  const bool is_wrapped = program.pid != session && ::getsid(program.pid) == session;
  known.push_back({program, is_wrapped ? open_pidfd(program.pid) : Descriptor(), updates_});
}

void Programs::update(const Directory& directory) {
  ++updates_;
  for (auto& [session, known] : sessions_) {
    for (auto& [program, pidfd, live_until] : known) {
      if (directory.processes().is_live(program.process)) live_until = updates_;
      program.standing = standing_of(program, directory);
      if (pidfd && is_reaped(pidfd)) program.wait_status = wait_status_of(std::exchange(pidfd, {}));
    }
  }
}

void Programs::describe(supervision::Rank& rank, const Directory& directory) const {
  const auto known = sessions_.find(rank.session);
  if (known == sessions_.end()) {
    rank.standing = standing_of(rank.label, directory);
    return;
  }
  rank.programs.clear();
  std::pair<uint64_t, Standing> latest;
  for (const auto& [program, pidfd, live_until] : known->second) {
    rank.programs.push_back(program);
    latest = std::max(latest, {live_until, program.standing});
    rank.last_read = std::max(rank.last_read, last_read_(program.process));
  }
  rank.standing = latest.second;
}

}  // namespace pset
