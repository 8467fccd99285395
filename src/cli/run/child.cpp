#include "cli/run/child.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "cli/daemons.hpp"
#include "cli/failure.hpp"
#include "os/procfs.hpp"

namespace pset::cli {
namespace {

constexpr Duration kTimeToTerminate = std::chrono::seconds(2);

pid_t spawn(const Launch& launch) {
  launch::Command command{launch.arguments, launch.variables};
  command.outlives_us = launch.outlives_us;
  if (launch.reads_input) command.descriptors[STDIN_FILENO] = STDIN_FILENO;
  Descriptor output;
  if (!launch.output.empty()) {
    output =
        Descriptor(open(launch.output.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    if (!output) throw system_failure("write " + launch.output.string());
    command.descriptors[STDOUT_FILENO] = command.descriptors[STDERR_FILENO] = output.get();
  }
  return must(launch::spawn(command));
}

}  // namespace

std::filesystem::path program_beside_us(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

Children::Children() {
  const sigset_t blocked = launch::block_signals({SIGINT, SIGQUIT, SIGTERM, SIGHUP, SIGTSTP});
  signals_ = Descriptor(signalfd(-1, &blocked, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!signals_) throw system_failure("watch for signals");
}

Children::~Children() {
  keep_leftovers_.clear();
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
  if (launch.keeps_leftovers) keep_leftovers_.insert(pid);
  if (pid_file.empty()) return pid;
  // Renamed into place, so that a reader never finds it empty.
  const std::filesystem::path draft = pid_file.string() + ".new";
  std::ofstream(draft) << pid << '\n';
  std::filesystem::rename(draft, pid_file);
  return pid;
}

void Children::tie(pid_t group) {
  if (ties_.size() > 2 * ties_kept_) {
    std::erase_if(ties_,
                  [](const auto& one) { return kill(-one.first, 0) != 0 && errno == ESRCH; });
    ties_kept_ = ties_.size();
  }
  // A tie takes two descriptors, and thousands of ranks must leave some for the daemons' sockets.
  if (group <= 1 || std::ssize(ties_) >= sysconf(_SC_OPEN_MAX) / 8) return;
  if (auto made = launch::GroupTie::open({}); made && made->bind(group))
    ties_.emplace(group, *std::move(made));
}

std::vector<Exit> Children::reap() {
  std::vector<Exit> exits;
  siginfo_t info{};
  while (waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid != 0) {
    Exit exit = Exit::from(std::exchange(info, {}));
    const pid_t pid = exit.pid;
    exit.has_reaped = launch::state_of(pid).has_reaped;
    if (running_.erase(pid) != 0) {
      // Until it is reaped, its id can't name anybody else's process group.
      if (keep_leftovers_.erase(pid) == 0) kill(-pid, SIGKILL);
      exits.push_back(exit);
    } else {
      orphans_.push_back({exit, getsid(pid)});
    }
    waitpid(pid, nullptr, 0);
  }
  return exits;
}

void Children::signal(pid_t child, int signal) const {
  if (running_.contains(child)) kill(-child, signal);
}

void Children::signal_all(int signal) const {
  for (const pid_t pid : running_) kill(-pid, signal);
}

int Children::pause(Duration limit, const std::vector<int>& descriptors) const {
  const timespec timeout{limit.count() / 1'000'000, limit.count() % 1'000'000 * 1000};
  std::vector<pollfd> watched{{signals_.get(), POLLIN}};
  for (const int descriptor : descriptors) watched.push_back({descriptor, POLLIN});
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
  signalfd_siginfo info{};
  if (read(signals_.get(), &info, sizeof info) <= 0) return 0;
  const auto signal = static_cast<int>(info.ssi_signo);
  if (launch::is_warning(signal)) return signal;
  if (signal == SIGTSTP) {
    suspend();
  } else if (signal != SIGCHLD) {
    throw Interrupted{signal};
  }
  return 0;
}

// A parent is stopped before its children and woken after them, so that it sees none of this.
void Children::suspend() const {
  std::vector<pid_t> stopped;
  for (const pid_t child : running_) {
    for (const pid_t pid : launch::family_of(child)) {
      if (!launch::state_of(pid).stopped && kill(pid, SIGSTOP) == 0) stopped.push_back(pid);
    }
  }
  launch::suspend_self();
  std::for_each(stopped.rbegin(), stopped.rend(), [](pid_t pid) { kill(pid, SIGCONT); });
}

}  // namespace pset::cli
