#include "wrapper/command_evidence.hpp"

#include <fmt/format.h>

#include "base/text.hpp"
#include "os/procfs.hpp"

namespace pset::launch {
namespace {

std::string_view name_in(const Report& report) {
  return {report.name.data(), strnlen(report.name.data(), report.name.size())};
}

std::string command_called(std::string_view name) {
  return name.empty() ? "a command" : fmt::format("the command `{}`", printable(name));
}

}  // namespace

// In `list | head` it is a race whether the writer finishes or gets SIGPIPE. A subshell passes that
// on as a status.
std::string failure_of(std::string_view name, const Exit& exit) {
  if (exit.status == 0 || exit.status == status_for(SIGPIPE)) return "";
  return fmt::format("{} {}", command_called(name), exit.describe());
}

std::string failure_in(const Report& report) {
  using enum Report::Kind;
  if (report.kind != kCommandFailed && report.kind != kSuspectEnded &&
      report.kind != kCannotRunFile)
    return "";
  return failure_of(name_in(report), Exit::from_wait(0, report.value));
}

void CommandEvidence::hear(pid_t sender, const Report& report) {
  using enum Report::Kind;
  if (report.kind == kReaped || report.kind == kReapedUnnamed || report.kind == kReapsHelper) {
    tellers_.erase(report.child);
    tellers_[sender] = false;
    forget_the_gone();
  } else if (report.kind == kReapedParent && !tellers_.contains(report.child)) {
    note_unseen(name_in(report));
  } else if (report.kind == kDropsLibrary) {
    note_gap("pset can't see what ran without LD_PRELOAD");
  } else {
    note_gap(failure_in(report));
  }
}

void CommandEvidence::note_first_exit(const Exit& exit) {
  if (tellers_.erase(exit.pid) == 0 && exit.has_reaped) note_unseen("");
}

void CommandEvidence::note_orphans_exit(const Exit& exit) {
  note_gap(failure_of("", exit));
  note_first_exit(exit);
}

void CommandEvidence::note_unseen(std::string_view name) {
  note_gap(fmt::format("pset can't see what {} ran, as it is static or lacks LD_PRELOAD",
                       name.empty() ? "a wrapper" : command_called(name)));
}

void CommandEvidence::note_gap(std::string_view what) {
  if (gap_.empty() && !what.empty())
    gap_ = fmt::format("{}; if the wrapper's own status is to count, give --trust-wrapper", what);
}

// Nobody names the shell that system() has reaped. The report of a process that has only just gone
// may be on its way, so it takes two looks.
void CommandEvidence::forget_the_gone() {
  constexpr size_t kCrowd = 1024;
  if (tellers_.size() < kept_ + kCrowd) return;
  std::erase_if(tellers_, [](const auto& teller) { return teller.second; });
  for (auto& [pid, was_gone] : tellers_) was_gone = is_gone(pid);
  kept_ = tellers_.size();
}

}  // namespace pset::launch
