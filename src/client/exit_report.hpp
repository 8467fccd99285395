// Tells a task's supervisor of the status that this process gives to exit(). Before Linux 6.15
// nothing else does, if neither the program nor its wrapper has the preloaded library.
#pragma once

namespace pset {

// Call it at each attach. It does nothing in a process that has no supervisor.
void report_exit_to_supervisor();

}  // namespace pset
