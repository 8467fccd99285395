#include "launch/world/hung_lookup.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <span>

#include "os/procfs.hpp"

namespace pset::launch {
namespace {

constexpr Duration kLookInterval = std::chrono::seconds(1);

// What wrappers, the loader and the preloaded library do with paths.
constexpr std::array kLookups{
#ifdef SYS_access
    SYS_access,     SYS_stat,      SYS_lstat,      SYS_open,      SYS_readlink,  SYS_mkdir,
    SYS_rmdir,      SYS_unlink,    SYS_rename,     SYS_link,      SYS_symlink,   SYS_chmod,
#endif
#ifdef SYS_faccessat2
    SYS_faccessat2, SYS_openat2,
#endif
    SYS_execve,     SYS_openat,    SYS_newfstatat, SYS_statx,     SYS_faccessat, SYS_chdir,
    SYS_readlinkat, SYS_mkdirat,   SYS_unlinkat,   SYS_renameat2, SYS_linkat,    SYS_symlinkat,
    SYS_fchmodat,   SYS_utimensat, SYS_statfs,     SYS_getdents64};

constexpr std::array kWaitsForChild{
#ifdef SYS_vfork
    SYS_vfork,
#endif
#ifdef SYS_clone3
    SYS_clone3,
#endif
    SYS_clone,  SYS_wait4, SYS_waitid, SYS_rt_sigsuspend};

bool is_among(const std::string& call, std::span<const int> numbers) {
  return std::ranges::any_of(
      numbers, [&](int number) { return call.starts_with(fmt::format("{} ", number)); });
}

// A debugger or a signal may hold a process in a call, and a named pipe opens only for a pair.
bool waits_for_file_system(pid_t pid, const std::string& status) {
  if (status.find("\nState:\tD") != std::string::npos) return true;
  if (status.find("\nState:\tS") == std::string::npos) return false;
  constexpr std::array kPipeOrUnknown{"wait_for_partner", "fifo_open", "pipe_wait", "0", ""};
  return std::ranges::count(kPipeOrUnknown, contents_of(fmt::format("/proc/{}/wchan", pid))) == 0;
}

// For a child, or for what comes through a pipe.
bool waits_for_relative(pid_t pid, const std::string& call, const std::string& status) {
  if (status.find("\nThreads:\t1\n") == std::string::npos) return false;
  if (is_among(call, kWaitsForChild) || status.find("\nState:\tZ") != std::string::npos)
    return true;
  if (!is_among(call, std::array{SYS_read})) return false;
  const uint64_t file = std::strtoull(&call[call.find(' ')], nullptr, 16);
  std::error_code gone;
  const auto target = std::filesystem::read_symlink(fmt::format("/proc/{}/fd/{}", pid, file), gone);
  return target.native().starts_with("pipe:");
}

// None unless the rank has that proof.
std::map<pid_t, uint64_t> calls_of(pid_t rank, ExecWatch::Proof proof) {
  std::map<pid_t, uint64_t> calls;
  bool has_lookup = false;
  for (const pid_t pid : family_of(rank, Threads::kFirst)) {
    const std::string call = contents_of(fmt::format("/proc/{}/syscall", pid));
    const std::string status = contents_of(fmt::format("/proc/{}/status", pid));
    const bool is_lookup = is_among(call, kLookups) && waits_for_file_system(pid, status);
    constexpr std::string_view kSleeps = "\nvoluntary_ctxt_switches:";
    const size_t at = status.find(kSleeps);
    if (!is_lookup && proof == ExecWatch::Proof::kAnyProcess) continue;
    if (at == std::string::npos || !(is_lookup || waits_for_relative(pid, call, status))) return {};
    calls.emplace(pid, std::strtoull(&status[at + kSleeps.size()], nullptr, 10));
    has_lookup = has_lookup || is_lookup;
  }
  if (!has_lookup) calls.clear();
  return calls;
}

auto find_calls(const std::vector<pid_t>& ranks, ExecWatch::Proof proof) {
  std::set<std::map<pid_t, uint64_t>> found;
  for (const pid_t rank : ranks) {
    if (auto calls = calls_of(rank, proof); !calls.empty()) found.insert(std::move(calls));
  }
  return found;
}

}  // namespace

bool ExecWatch::is_one_stuck(Time now, const Ranks& ranks, std::span<const size_t> positions,
                             Proof proof) {
  if (std::optional<Calls> calls = look_.take()) {
    is_one_stuck_ =
        std::ranges::any_of(*calls, [&](const auto& call) { return calls_.contains(call); });
    calls_ = *std::move(calls);
  }
  if (look_at_ == Time()) look_at_ = now + kLookInterval;  // a sound start is over by then
  if (now < look_at_ || look_.is_out()) return is_one_stuck_;
  std::vector<pid_t> programs;
  for (const size_t position : positions) {
    if (const pid_t program = ranks.program_of(position)) programs.push_back(program);
  }
  if (look_.try_start([programs, proof] { return find_calls(programs, proof); }))
    look_at_ = now + kLookInterval;
  return is_one_stuck_;
}

}  // namespace pset::launch
