#include "suspects.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include <climits>
#include <cstdio>
#include <string_view>
#include <utility>

#include "launcher.hpp"

namespace pset::mend {
namespace {

PSET_NEXT(write);

bool is_wrapper = false;  // this process, and it is a shell
pid_t failed_to_exec = 0;

bool is_shell(std::string_view name) {
  constexpr std::array<std::string_view, 8> kShells{"sh",  "bash", "dash", "ash",
                                                    "ksh", "zsh",  "csh",  "tcsh"};
  return std::ranges::count(kShells, name) > 0;
}

bool has_wrapper_for_parent() {
  std::array<char, 32> link{};
  std::array<char, PATH_MAX> file{};
  std::snprintf(link.data(), link.size(), "/proc/%d/exe", ::getppid());
  if (::readlink(link.data(), file.data(), file.size() - 1) < 0) return false;
  const std::string_view name = ::basename(file.data());
  return is_shell(name) || name == "timeout" || name == "time";
}

// Programs probe for tools with `sh -c`, as system() does, and such a shell is no wrapper.
[[gnu::constructor]] void find_role(int count, char** words) {
  is_wrapper = launcher().world_size != 0 && is_shell(program_invocation_short_name) &&
               (count < 2 || words[1] != std::string_view("-c") || ::getpgrp() == ::getpid() ||
                has_wrapper_for_parent());
}

bool never_ran(int status) { return status == 126 || status == 127; }

}  // namespace

bool is_shell_or_script(const char* file) {
  std::array<char, 2> start{};
  const int opened = ::open(file, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  const bool is_script =
      ::pread(opened, start.data(), start.size(), 0) > 0 && start == std::array{'#', '!'};
  ::close(opened);
  return is_script || is_shell(::basename(file));
}

void note_failed_exec() {
  if (is_wrapper) failed_to_exec = ::getpid();
}

// A file that a wrapper names by its path counts as a program, since nothing shows that it is none.
void tell_if_exec_failed(int status) {
  if (failed_to_exec != ::getpid() || !never_ran(status)) return;
  tell(Report::Kind::kLinkedToMpi);
  tell(Report::Kind::kExits, W_EXITCODE(status, 0));
}

void tell_if_missing(int wait_status) {
  if (is_wrapper && WIFEXITED(wait_status) && never_ran(WEXITSTATUS(wait_status)))
    tell(Report::Kind::kSuspectEnded, wait_status);
}

// Dash starts no process for a command that is not on $PATH, so its complaint is the only sign.
PSET_EXPORTED ssize_t write(int target, const void* bytes, size_t size) {
  static bool is_of_hash = false;  // that builtin only asks
  if (is_wrapper && target == STDERR_FILENO) {
    const std::string_view text(static_cast<const char*>(bytes), size);
    if (!std::exchange(is_of_hash, text.ends_with(" hash: ")) && text.ends_with(": not found"))
      tell_if_missing(W_EXITCODE(127, 0));
  }
  return next_write()(target, bytes, size);
}

}  // namespace pset::mend
