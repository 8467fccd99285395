#include "inject/common/report.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "inject/common/interpose.hpp"

namespace pset::mend {
namespace {

Launcher find_launcher() {
  Launcher found;
  const char* rest = std::getenv(launch::kLauncherVariable);
  if (rest == nullptr || !has_glibc()) return {};
  std::snprintf(found.setting.data(), found.setting.size(), "%s=%s", launch::kLauncherVariable,
                rest);
  found.position = static_cast<uint32_t>(number_at(rest));
  rest = std::strchr(rest, ':');
  if (rest == nullptr) return {};
  found.world_size = static_cast<int>(number_at(rest + 1));
  rest = std::strchr(rest + 1, ':');
  if (rest == nullptr) return {};
  found.warden = launch::report_address(rest + 1);
  found.address = launch::report_address(std::strrchr(rest, ':') + 1);
  return found;
}

[[maybe_unused]] const Launcher& found_at_start = launcher();
pid_t teller = 0;  // a child after fork has told nothing yet

void add_ancestors(Report& report) {
  constexpr int kParentField = 4;
  const int error = errno;
  pid_t last = 0;
  for (int32_t& ancestor : report.ancestors) {
    last = ancestor =
        last == 0 ? ::getppid() : static_cast<pid_t>(ProcessStat(last).field(kParentField));
    if (last <= 1) break;
  }
  errno = error;
}

// Such a report says nothing of its sender that an exec would have to take back.
bool is_of_another(Report::Kind kind) {
  using enum Report::Kind;
  return std::ranges::count(std::array{kReaped, kReapedParent, kCommandFailed, kDropsLibrary,
                                       kLoadsMpi, kLeadsGroup},
                            kind) > 0;
}

}  // namespace

ProcessStat::ProcessStat(pid_t pid) {
  std::array<char, 32> path{};
  std::snprintf(path.data(), path.size(), "/proc/%d/stat", pid);
  const int file = ::open(path.data(), O_RDONLY | O_CLOEXEC);
  [[maybe_unused]] const ssize_t size = ::read(file, text_.data(), text_.size() - 1);
  ::close(file);
}

std::string_view ProcessStat::name() const {
  const char* const open = std::strchr(text_.data(), '(');
  const char* const close = std::strrchr(text_.data(), ')');
  return open != nullptr && close != nullptr ? std::string_view(open + 1, close) : "";
}

int64_t ProcessStat::field(int number) const {
  const char* at = std::strrchr(text_.data(), ')');
  for (int passed = 2; passed < number && at != nullptr; ++passed) at = std::strchr(at + 1, ' ');
  return at != nullptr ? number_at(at + 1) : 0;
}

const Launcher& launcher() {
  static const Launcher kFound = find_launcher();
  return kFound;
}

bool tell(Report report) {
  const Report::Kind kind = report.kind;
  if (launcher().setting[0] == '\0') return false;
  const bool for_warden = kind == Report::Kind::kLeadsGroup;
  if (for_warden && launcher().warden.socket.sun_path[1] == '\0') return false;
  const launch::ReportAddress& address = for_warden ? launcher().warden : launcher().address;
  if (!is_of_another(kind)) teller = ::getpid();
  report.position = launcher().position;
  if (kind == Report::Kind::kLinkedToMpi || kind == Report::Kind::kLoadsMpi) add_ancestors(report);
  return launch::send_report(address, report);
}

void refuse_wrong_world(int size) {
  constexpr std::string_view kWhy =
      "pset: a process exits, since its MPI would not join this job's world; to give a tool a "
      "world of its own, put `env -u LD_PRELOAD env -i PATH=$PATH` in front\n";
  if (launcher().world_size == 0 || launcher().world_size == size) return;
  // Nobody listens if this is a later job that has only inherited a rank's environment.
  if (!tell(Report::Kind::kCallsInit) || !tell(Report::Kind::kWrongSize)) return;
  [[maybe_unused]] const ssize_t written = ::write(STDERR_FILENO, kWhy.data(), kWhy.size());
  ::_exit(1);
}

void retract_reports() {
  if (teller == ::getpid()) tell(Report::Kind::kExecs);
}

}  // namespace pset::mend
