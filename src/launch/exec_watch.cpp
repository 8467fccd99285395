#include "launch/exec_watch.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "launch/proc_files.hpp"

namespace pset::launch {
namespace {

constexpr Duration kLookInterval = std::chrono::seconds(1);

// What shells, the loader and the preloaded library do with a program's path.
constexpr std::array kLookups{
#ifdef SYS_access
    SYS_access, SYS_stat,
#endif
    SYS_execve, SYS_openat, SYS_newfstatat, SYS_statx, SYS_faccessat};

bool is_lookup(const std::string& call) {
  return std::ranges::any_of(
      kLookups, [&](int number) { return call.starts_with(fmt::format("{} ", number)); });
}

// A debugger or a signal may hold a process in a call, and a named pipe opens only for a pair.
bool waits_for_file_system(pid_t pid, const std::string& status) {
  if (status.find("\nState:\tD") != std::string::npos) return true;
  if (status.find("\nState:\tS") == std::string::npos) return false;
  constexpr std::array kPipeOrUnknown{"wait_for_partner", "fifo_open", "pipe_wait", "0", ""};
  return std::ranges::count(kPipeOrUnknown, contents_of(fmt::format("/proc/{}/wchan", pid))) == 0;
}

auto find_calls() {
  std::set<std::pair<pid_t, uint64_t>> calls;
  for (const pid_t pid : family_of(getpid(), Threads::kFirst)) {
    if (!is_lookup(contents_of(fmt::format("/proc/{}/syscall", pid)))) continue;
    const std::string status = contents_of(fmt::format("/proc/{}/status", pid));
    constexpr std::string_view kSleeps = "\nvoluntary_ctxt_switches:";
    const size_t at = status.find(kSleeps);
    if (at != std::string::npos && waits_for_file_system(pid, status))
      calls.emplace(pid, std::strtoull(&status[at + kSleeps.size()], nullptr, 10));
  }
  return calls;
}

}  // namespace

bool ExecWatch::is_one_stuck(Time now) {
  if (std::optional<Calls> calls = look_.take()) {
    is_one_stuck_ =
        std::ranges::any_of(*calls, [&](const auto& call) { return calls_.contains(call); });
    calls_ = *std::move(calls);
  }
  if (look_at_ == Time()) look_at_ = now + kLookInterval;  // a sound start is over by then
  if (now >= look_at_ && !look_.is_out() && look_.try_start(find_calls))
    look_at_ = now + kLookInterval;
  return is_one_stuck_;
}

}  // namespace pset::launch
