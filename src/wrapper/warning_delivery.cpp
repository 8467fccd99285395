#include "wrapper/warning_delivery.hpp"

#include <utility>

#include "os/procfs.hpp"

namespace pset::launch {

using enum Report::Kind;

void Warnings::owe_again(pid_t program) {
  for (auto& [warning, recipient] : recipients_) {
    if (recipient != program) recipient = 0;
  }
}

bool Warnings::has_given(int warning) const {
  return recipients_.contains(warning) && recipients_.at(warning) != 0;
}

void Warnings::hear(pid_t sender, const Report& report) {
  if (report.kind < kOwnHandler) return;
  std::erase_if(handlers_, [&](const auto& handler) {
    const pid_t pid = handler.first.first;
    return pid == sender ? report.kind == kExecs : kill(pid, 0) != 0;
  });
  if (report.kind == kExecs) return;
  handlers_[{sender, report.value}] = report.kind;
  if (doubtful_.erase(report.value) > 0 && has_given(report.value)) owe(report.value);
}

void Warnings::give(const std::vector<pid_t>& processes, bool or_below,
                    const std::function<void()>& catch_up) {
  bool is_shared = false;
  // A process that reports nothing, such as a static one, is taken at the word of /proc.
  const std::function<void(int, pid_t, Report::Kind)> offer = [&](int warning, pid_t pid,
                                                                  Report::Kind parents) {
    // First, or a child could show a handler that it inherited after the look at its parent.
    const Processes children = or_below ? children_of(pid, Threads::kFirst) : Processes();
    const ProcessState state = state_of(pid);
    catch_up();  // a handler is reported before it shows in /proc
    const auto told = handlers_.find({pid, warning});
    const Report::Kind inherited = state.forked ? parents : kOwnHandler;
    const Report::Kind kind = told != handlers_.end() ? told->second : inherited;
    is_shared = is_shared || kind == kSharedHandler;
    if (kind == kAwaitsSignal ||
        (kind == kOwnHandler && (state.caught >> (warning - 1) & 1) != 0)) {
      if (!state.dead && (warning == sent_ || kill(pid, warning) == 0)) recipients_[warning] = pid;
    } else {
      for (const pid_t child : children) offer(warning, child, kind);
    }
  };
  for (const auto& [warning, recipient] : recipients_) {
    if (recipient != 0) continue;
    for (const pid_t pid : processes) offer(warning, pid, kOwnHandler);
    if (std::exchange(is_shared, false) && recipient == 0) has_withheld_ = true;
  }
}

}  // namespace pset::launch
