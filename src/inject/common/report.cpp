#include "inject/common/report.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string_view>

namespace pset::mend {
namespace {

Launcher find_launcher() {
  Launcher found;
  char* rest = std::getenv(launch::kLauncherVariable);
  if (rest == nullptr) return {};
  std::snprintf(found.setting.data(), found.setting.size(), "%s=%s", launch::kLauncherVariable,
                rest);
  found.position = std::strtoul(rest, &rest, 10);
  if (*rest != ':') return {};
  found.world_size = static_cast<int>(std::strtol(rest + 1, &rest, 10));
  if (*rest != ':') return {};
  found.warden = launch::report_address(rest + 1);
  found.address = launch::report_address(std::strrchr(rest, ':') + 1);
  return found;
}

[[maybe_unused]] const Launcher& found_at_start = launcher();
pid_t teller = 0;  // a child after fork has told nothing yet

// 0 if that is hidden. It allocates nothing.
pid_t parent_of(pid_t pid) {
  std::array<char, 128> text{};
  std::snprintf(text.data(), text.size(), "/proc/%d/stat", pid);
  const int file = ::open(text.data(), O_RDONLY | O_CLOEXEC);
  const bool is_read = ::read(file, text.data(), text.size() - 1) > 0;
  ::close(file);
  const char* const after_name = is_read ? std::strrchr(text.data(), ')') : nullptr;
  return after_name ? static_cast<pid_t>(std::strtol(after_name + sizeof ") S", nullptr, 10)) : 0;
}

void add_ancestors(Report& report) {
  const int error = errno;
  pid_t last = 0;
  for (int32_t& ancestor : report.ancestors) {
    last = ancestor = last == 0 ? ::getppid() : parent_of(last);
    if (last <= 1) break;
  }
  errno = error;
}

}  // namespace

const Launcher& launcher() {
  static const Launcher kFound = find_launcher();
  return kFound;
}

bool tell(Report::Kind kind, int value, int child) {
  if (launcher().setting[0] == '\0') return false;
  const bool for_warden = kind == Report::Kind::kLeadsGroup;
  if (for_warden && launcher().warden.sun_path[1] == '\0') return false;
  const sockaddr_un address = for_warden ? launcher().warden : launcher().address;
  if (kind != Report::Kind::kReaped && kind != Report::Kind::kLoadsMpi && !for_warden)
    teller = ::getpid();
  Report report{kind, value, child, launcher().position};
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
