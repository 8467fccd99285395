// Tells a task's supervisor of the status that this process gives to exit(). Before Linux 6.15
// nothing else does, if neither the program nor its wrapper has the preloaded library.
#pragma once

#include "base/ids.hpp"

namespace pset {

// The library says so as it is loaded, so that a failure before the first attach is the task's. A
// tool that is never a task's program takes it back.
void report_that_it_may_attach(bool may);
// A daemon in a pid namespace of its own can't see whose task a process is. It never blocks.
void report_attachment(JobId job, ProcessId process);
// Call it at each attach. It does nothing in a process that has no supervisor.
void report_exit_to_supervisor();

}  // namespace pset
