#include "suspects.hpp"

#include <sys/wait.h>

#include <string_view>

#include "launcher.hpp"

namespace pset::mend {
namespace {

bool is_shell = false;
// Programs probe for tools with system() and popen(), and those shells are no wrappers.
bool may_be_probe = false;
pid_t failed_to_exec = 0;

[[gnu::constructor]] void find_shell(int count, char** words) {
  constexpr std::array<std::string_view, 8> kShells{"sh",  "bash", "dash", "ash",
                                                    "ksh", "zsh",  "csh",  "tcsh"};
  const std::string_view name = program_invocation_short_name;
  is_shell = launcher().world_size != 0 && std::ranges::count(kShells, name) > 0;
  may_be_probe =
      name == "sh" && count > 1 && words[1] == std::string_view("-c") && ::getpgrp() != ::getpid();
}

void tell_if_never_ran(int status) {
  if (status == 126 || status == 127) tell(Report::Kind::kSuspectEnded, W_EXITCODE(status, 0));
}

}  // namespace

void note_failed_exec() { failed_to_exec = ::getpid(); }

void tell_if_exec_failed(int status) {
  if (is_shell && failed_to_exec == ::getpid()) tell_if_never_ran(status);
}

void tell_if_missing(int wait_status) {
  if (is_shell && !may_be_probe && WIFEXITED(wait_status))
    tell_if_never_ran(WEXITSTATUS(wait_status));
}

}  // namespace pset::mend
