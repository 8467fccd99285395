#include "cli/child.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/exec_arrays.hpp"
#include "cli/daemons.hpp"
#include "cli/failure.hpp"

namespace pset::cli {
namespace {

constexpr Duration kTimeToTerminate = std::chrono::seconds(2);
constexpr int kSignalBase = 128;

std::vector<std::string> environment_with(const std::map<std::string, std::string>& variables) {
  std::vector<std::string> settings;
  settings.reserve(variables.size());
  for (const auto& [name, value] : variables) settings.push_back(fmt::format("{}={}", name, value));
  return with_our_environment(std::move(settings));
}

bool redirect(int target, const char* path, int flags) {
  return dup2(open(path, flags | O_CLOEXEC, 0600), target) >= 0;
}

// Runs between fork and exec, so it must not allocate. Returns only on failure, with errno set.
void become(const Launch& launch, pid_t parent, char** arguments, char** environment) {
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  setsid();
  if (!launch.outlives_us && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent)) return;
  if (!redirect(STDIN_FILENO, "/dev/null", O_RDONLY)) return;
  if (!launch.output.empty()) {
    if (!redirect(STDERR_FILENO, launch.output.c_str(), O_WRONLY | O_CREAT | O_APPEND)) return;
    dup2(STDERR_FILENO, STDOUT_FILENO);
  }
  execvpe(arguments[0], arguments, environment);
}

// posix_spawn can't ask for a signal on the parent's death.
pid_t spawn(const Launch& launch) {
  const std::vector<std::string> variables = environment_with(launch.variables);
  std::vector<char*> arguments = pointers_to(launch.arguments);
  std::vector<char*> environment = pointers_to(variables);
  const pid_t parent = getpid();
  std::array<int, 2> report{};  // closed by a successful exec; otherwise it carries errno
  if (pipe2(report.data(), O_CLOEXEC) != 0) throw system_failure("make a pipe");

  const pid_t pid = fork();
  int error = errno;
  if (pid == 0) {
    become(launch, parent, arguments.data(), environment.data());
    error = errno;
    _exit(write(report[1], &error, sizeof error) > 0 ? 127 : 126);
  }
  close(report[1]);
  const bool failed = pid < 0 || read(report[0], &error, sizeof error) > 0;
  close(report[0]);
  if (!failed) return pid;
  if (pid > 0) waitpid(pid, nullptr, 0);
  throw Failure(error == ENOENT || error == EACCES ? PSET_BAD_ARGUMENT : PSET_SYSTEM_ERROR,
                "cannot run {}: {}", launch.arguments[0], std::strerror(error));
}

}  // namespace

std::string Exit::describe() const {
  const char* signal = killed ? sigabbrev_np(status - kSignalBase) : nullptr;
  return signal ? fmt::format("was killed by SIG{}", signal)
                : fmt::format("exited with status {}", status);
}

Children::Children() {
  std::signal(SIGCHLD, SIG_DFL);
  sigemptyset(&held_);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    const bool under_nohup = signal == SIGHUP && action.sa_handler == SIG_IGN;
    if (!under_nohup) sigaddset(&held_, signal);
  }
  sigprocmask(SIG_BLOCK, &held_, nullptr);
}

Children::~Children() {
  signal_all(SIGTERM);
  signal_all(SIGCONT);
  const Time deadline = current_time() + kTimeToTerminate;
  while (!running_.empty()) {
    if (current_time() > deadline) signal_all(SIGKILL);
    if (reap().empty()) std::this_thread::sleep_for(kPollInterval);
  }
}

pid_t Children::start(const Launch& launch, const std::filesystem::path& pid_file) {
  const pid_t pid = spawn(launch);
  running_.insert(pid);
  // Renamed into place, so that a reader never finds it empty.
  const std::filesystem::path draft = pid_file.string() + ".new";
  std::ofstream(draft) << pid << '\n';
  std::filesystem::rename(draft, pid_file);
  return pid;
}

std::vector<Exit> Children::reap() {
  std::vector<Exit> exits;
  siginfo_t info{};
  while (waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid != 0) {
    const pid_t pid = std::exchange(info.si_pid, 0);
    if (running_.erase(pid) != 0) {
      // Until it is reaped, its id can't name anybody else's process group.
      kill(-pid, SIGKILL);
      const bool killed = info.si_code != CLD_EXITED;
      exits.push_back({pid, info.si_status + (killed ? kSignalBase : 0), killed});
    }
    waitpid(pid, nullptr, 0);
  }
  return exits;
}

void Children::signal_all(int signal) const {
  for (const pid_t pid : running_) kill(-pid, signal);
}

void Children::pause(Duration limit) const {
  const timespec timeout{limit.count() / 1'000'000, limit.count() % 1'000'000 * 1000};
  const int signal = sigtimedwait(&held_, nullptr, &timeout);
  if (signal > 0 && signal != SIGCHLD) throw Interrupted{signal};
}

}  // namespace pset::cli
