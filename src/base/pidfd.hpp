// Descriptors that stand for processes, which need not be our children.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/descriptor.hpp"

namespace pset {

// Readable once the process has exited. None before Linux 5.3.
[[nodiscard]] Descriptor open_pidfd(pid_t pid);
[[nodiscard]] bool is_reaped(const Descriptor& pidfd);
// What waitpid() gave the parent of a process that is reaped. Nothing before Linux 6.15.
[[nodiscard]] std::optional<int> wait_status_of(const Descriptor& pidfd);

}  // namespace pset
