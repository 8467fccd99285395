// Tells of a wrapper's commands that fail, or that run others unseen. A wrapper is a rank's first
// process, or a shell below it that is no program's probe. See wrapper/command_evidence.hpp.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <array>

namespace pset::mend {

// What /proc shows of a child that has exited, until it is reaped.
struct Zombie {
  pid_t pid = 0;  // it is 0 if nothing is known
  std::array<char, 16> name{};
  bool has_execed = true;
  bool has_reaped = false;  // a child of its own
};

// Does what the C library's wait4() does. In a wrapper it fills `zombie` before it reaps the child.
// Like the next function, it is safe in a signal handler.
pid_t reap(pid_t which, int* status, int options, rusage* usage, Zombie& zombie);
// Call it for each child that has been reaped, before the report of that.
void tell_of_command(int wait_status, const Zombie& zombie = {});
// Call it before SIGTERM is sent. A program may start its own executable as a worker, and end it
// so, as Python's multiprocessing does. That worker has not failed.
void note_sigterm_for(pid_t target);

}  // namespace pset::mend
