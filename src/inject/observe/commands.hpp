// Tells of a wrapper's commands that fail, or that run others unseen. A wrapper is a rank's first
// process, or a shell below it that is no program's probe. See wrapper/command_evidence.hpp.
#pragma once

#include <sys/types.h>

#include <array>

namespace pset::mend {

// What /proc shows of a child that has exited, until it is reaped.
struct Zombie {
  pid_t pid = 0;  // 0 if nothing is known
  std::array<char, 16> name{};
  bool has_execed = true;
  bool has_reaped = false;  // a child of its own
};

// In a wrapper, this waits as wait4() would, but leaves the child to be reaped. It returns false
// if a signal has interrupted the wait. Like the next function, it is safe in a signal handler.
[[nodiscard]] bool await_command(pid_t which, int options, Zombie& zombie);
// Call it for each child that has been reaped, before the report of that.
void tell_of_command(int wait_status, const Zombie& zombie = {});

}  // namespace pset::mend
