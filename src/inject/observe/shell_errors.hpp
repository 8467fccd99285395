// Of a program that is missing, or whose redirection fails, only its shell can tell.
#pragma once

namespace pset::mend {

// All are safe after vfork.

// This process is.
[[nodiscard]] bool is_shell();
// It has MPI, or can start another program.
[[nodiscard]] bool may_lead_to_mpi(const char* command);
void note_failed_exec();
// `status` is this process's own, as exit() takes it.
void tell_if_never_started(int status);
// Likewise. In a task, Python may have failed before it could import libpset.
void tell_if_script_failed(int status);
// `wait_status` is a child's.
void tell_if_missing(int wait_status);

}  // namespace pset::mend
