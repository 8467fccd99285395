#include "rig/child.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/exec_arrays.hpp"
#include "rig/system.hpp"

namespace pset::drill {

pid_t spawn(const Command& command) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, command.log.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);

  sigset_t blocked;
  sigemptyset(&blocked);
  for (const int signal : command.blocked_signals) sigaddset(&blocked, signal);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);

  const std::vector<std::string> environment = with_our_environment(command.environment);
  pid_t pid = 0;
  const int error =
      posix_spawnp(&pid, command.arguments.front().c_str(), &files, &attributes,
                   pointers_to(command.arguments).data(), pointers_to(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "start " + command.arguments.front());
  }
  return pid;
}

void run_to_end(const Command& command) {
  int status = 0;
  checked(waitpid(spawn(command), &status, 0), "wait for " + command.arguments.front());
  if (status != 0) {
    throw std::runtime_error(fmt::format("{} {}: {}", command.arguments.front(),
                                         describe_exit(status), tail_of(command.log)));
  }
}

std::string describe_exit(int wait_status) {
  return WIFSIGNALED(wait_status) ? fmt::format("died of {}", strsignal(WTERMSIG(wait_status)))
                                  : fmt::format("exited with {}", WEXITSTATUS(wait_status));
}

std::chrono::nanoseconds cpu_time(pid_t pid) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &used) != 0) return {};
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

uint64_t memory_kib(pid_t pid) {
  std::ifstream summary(fmt::format("/proc/{}/smaps_rollup", pid));
  uint64_t kib = 0;
  for (std::string word; summary >> word;) {
    if (word == "Pss:") summary >> kib;
  }
  return kib;
}

}  // namespace pset::drill
