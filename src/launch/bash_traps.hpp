// With a trap on EXIT, bash catches every deadly signal, but only to run that and die. So /proc
// does not show whether it has a trap on another signal too.
#pragma once

#include <sys/types.h>

#include <optional>

namespace pset::launch {

// Nothing unless the process is bash.
[[nodiscard]] std::optional<bool> bash_has_trap(pid_t pid, int signal);

}  // namespace pset::launch
