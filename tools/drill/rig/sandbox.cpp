#include "rig/sandbox.hpp"

#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "rig/system.hpp"

namespace pset::drill {
namespace {

constexpr int kFailed = 2;

[[noreturn]] void exit_with(const std::function<int()>& body) {
  int code = kFailed;
  try {
    checked(prctl(PR_SET_PDEATHSIG, SIGTERM), "ask to hear of the parent's death");
    code = body();
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", program_invocation_short_name, error.what());
  }
  std::fflush(nullptr);
  _exit(code);
}

// Runs `body` in a child, and passes stop signals on to it until it ends.
int supervise(const std::function<int()>& body) {
  sigset_t signals = stop_signals();
  sigaddset(&signals, SIGCHLD);
  sigset_t before;
  sigprocmask(SIG_BLOCK, &signals, &before);
  std::fflush(nullptr);
  const pid_t child = checked(fork(), "fork");
  if (child == 0) exit_with(body);

  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    const int signal = sigwaitinfo(&signals, nullptr);
    if (signal > 0 && signal != SIGCHLD) kill(child, signal);
  }
  sigprocmask(SIG_SETMASK, &before, nullptr);
  return WIFEXITED(status) ? WEXITSTATUS(status) : kFailed;
}

void enter_namespaces(Network network) {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  checked(unshare(CLONE_NEWPID | (network == Network::kPrivate ? CLONE_NEWNET : 0) | CLONE_NEWNS |
                  (user == 0 ? 0 : CLONE_NEWUSER)),
          "make private namespaces");
  if (user == 0) return;
  write_file("/proc/self/setgroups", "deny");
  write_file("/proc/self/uid_map", fmt::format("0 {} 1", user));
  write_file("/proc/self/gid_map", fmt::format("0 {} 1", group));
}

void mount_own_proc() {
  checked(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "make mounts private");
  checked(mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, nullptr), "mount /proc");
}

void raise_loopback() {
  const int handle = checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket");
  ifreq request{};
  std::string_view("lo").copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_UP;
  checked(ioctl(handle, SIOCSIFFLAGS, &request), "bring up the loopback interface");
  close(handle);
}

}  // namespace

sigset_t stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal);
  return signals;
}

int run_in_sandbox(Network network, const std::function<int()>& body) {
  // A process can make a PID namespace only once, and only for its children: hence the go-between.
  return supervise([&] {
    enter_namespaces(network);
    return supervise([&] {
      // Outside the caller's process group, so that it lives to clean up if that group is killed.
      setsid();
      std::signal(SIGPIPE, SIG_IGN);
      mount_own_proc();
      if (network == Network::kPrivate) raise_loopback();
      return body();
    });
  });
}

void kill_sandbox() {
  // As process 1, we see in our own /proc exactly the processes of this sandbox.
  if (getpid() != 1) throw std::logic_error("kill_sandbox() outside a sandbox");
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const auto pid = static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    if (pid > 1) kill(pid, SIGKILL);
  }
  while (wait(nullptr) > 0) {
  }
}

}  // namespace pset::drill
