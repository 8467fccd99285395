// Starting programs, and what they cost.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

namespace pset::drill {

struct Command {
  std::vector<std::string> arguments;    // the first is the program, looked for in PATH
  std::filesystem::path log;             // its output and errors are appended here
  std::vector<std::string> environment;  // NAME=value, on top of ours
  std::vector<int> blocked_signals;      // it starts with these blocked, and no others
};

// Safe to call from several threads. The caller reaps the child.
[[nodiscard]] pid_t spawn(const Command& command);
// Waits for the program. Throws std::runtime_error with the end of its log unless it exits with 0.
void run_to_end(const Command& command);
// "exited with 3" or "died of Aborted".
[[nodiscard]] std::string describe_exit(int wait_status);

// Of all its threads so far; zero if it is gone.
[[nodiscard]] std::chrono::nanoseconds cpu_time(pid_t pid);
// Its proportional set size; zero if it is gone.
[[nodiscard]] uint64_t memory_kib(pid_t pid);

}  // namespace pset::drill
