// Starting other programs, and how they end.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "local/rank_report.hpp"

namespace pset::launch {

// A shell's statuses.
constexpr int kCannotExecute = 126;
constexpr int kNotFound = 127;
// As a shell gives it, for a process that a signal killed.
[[nodiscard]] constexpr int status_for(int signal) { return 128 + signal; }
// One that exit() can carry, and that is 0 only for 0.
[[nodiscard]] constexpr int to_exit_status(int status) {
  return status >= 0 && status <= 255 ? status : 1;
}

// Without "SIG". Null unless it is a warning, or has a name and ends a process.
[[nodiscard]] const char* name_of_signal(int signal);

struct Exit {
  pid_t pid = 0;
  int status = 0;  // 128 + the signal, if one killed it
  bool killed = false;
  bool has_reaped = false;  // a child of its own; false if we have not looked

  [[nodiscard]] static Exit from(const siginfo_t& info);
  [[nodiscard]] static Exit from_wait(pid_t pid, int wait_status);
  // "exited with status 1", or "was killed by SIGSEGV".
  [[nodiscard]] std::string describe() const;
};

using Variables = std::map<std::string, std::string>;

// As NAME=VALUE, and back.
[[nodiscard]] std::vector<std::string> settings_of(const Variables& variables);
void add_setting(Variables& variables, const std::string& setting);

// A command that sets it, to a list such as "4,5,68,69", runs only on those CPUs.
constexpr const char* kCpusVariable = "PSET_CPUS";

struct Command {
  std::vector<std::string> arguments;  // the first is looked up in PATH
  Variables variables;                 // on top of our own environment
  // Which of ours each of its descriptors is to be. -1 is /dev/null.
  std::map<int, int> descriptors = {{0, -1}, {1, 1}, {2, 2}};
  bool outlives_us = false;     // if not, the kernel kills it when we die
  bool blocks_signals = false;  // all of them; or else none
  bool shares_session = false;  // and leads only a process group
  // The child calls it first, in our memory. It must not allocate, and fails by returning false
  // with errno set.
  std::function<bool()> before_exec;
  std::string folder;  // to run in; empty for ours
};

// The child leads a session of its own, so that a terminal's signals reach only us. It fails with
// PSET_BAD_ARGUMENT if the command is at fault, and not this machine.
[[nodiscard]] Result<pid_t> spawn(const Command& command);

// Lets this process open as many files as it may. Its children still get the user's limit.
void raise_file_limit();

// The file that spawn() would run, or its error.
[[nodiscard]] Result<std::string> find_program(const std::string& program);

// For commands that users give as text.
[[nodiscard]] std::string users_shell();

// Blocks SIGCHLD, kWarnings and `signals`, and returns their set. Under nohup, SIGHUP stays
// ignored. Call it before any thread is started.
sigset_t block_signals(std::initializer_list<int> signals);

// Does what a held SIGTSTP would have done: returns once we are continued.
void suspend_self();

// The path by which other processes of ours can open a file that this process holds.
[[nodiscard]] std::string path_of(const Descriptor& file);

}  // namespace pset::launch
