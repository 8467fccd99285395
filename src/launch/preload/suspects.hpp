// A program that is missing never runs, so only the shell that was to start it can tell of it.
#pragma once

namespace pset::mend {

// All are safe after vfork.

// It has MPI, or can start another program.
[[nodiscard]] bool may_lead_to_mpi(const char* command);
void note_failed_exec();
// `status` is this process's own, as exit() takes it.
void tell_if_exec_failed(int status);
// `wait_status` is a child's.
void tell_if_missing(int wait_status);

}  // namespace pset::mend
