#include "proctrack/linger.hpp"

#include <algorithm>
#include <csignal>

#include "base/duration.hpp"

namespace pset::launch {
namespace {

// A `tee` ends within this, and is not worth a line.
constexpr Duration kQuietWait = std::chrono::seconds(1);

// "cp (pid 17), sleep (pid 19)".
std::string names_of(const std::vector<pid_t>& processes) {
  constexpr size_t kMostNamed = 8;
  std::vector<std::string> names;
  for (size_t next = 0; next < std::min(processes.size(), kMostNamed); ++next) {
    const std::string name = contents_of(fmt::format("/proc/{}/comm", processes[next]));
    names.push_back(fmt::format("{} (pid {})", name.substr(0, name.find('\n')), processes[next]));
  }
  const size_t more = processes.size() - names.size();
  if (more > 0) names.push_back(fmt::format("and {} more", more));
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

Processes living_in(Processes processes, const std::set<pid_t>& sessions) {
  std::erase_if(processes.seen, [&](pid_t pid) {
    const ProcessState state = state_of(pid);
    return state.dead || !sessions.contains(state.session);
  });
  return processes;
}

Leftovers::Step Leftovers::wait_for(const std::vector<pid_t>& left, Duration elapsed) {
  Step step;
  if (left.empty()) return step;
  waited_ += elapsed;
  if (waited_ < linger_) {
    if (waited_ >= std::min(kQuietWait, linger_ / 2) && !std::exchange(told_, true)) {
      step.notice = fmt::format("waiting up to {} (--linger) for what ranks have left running: {}",
                                format_duration(linger_), names_of(left));
    }
    return step;
  }
  if (!std::exchange(killed_, true)) {
    (linger_ == Duration() ? step.notice : step.loss) =
        fmt::format("killed what ranks had left running for {} (--linger): {}",
                    format_duration(linger_), names_of(left));
  }
  for (const pid_t pid : left) kill(pid, SIGKILL);
  return step;
}

}  // namespace pset::launch
