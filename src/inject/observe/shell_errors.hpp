// Of a program that is missing, or whose redirection fails, only its shell can tell.
#pragma once

namespace pset::mend {

// All are safe after vfork.

// Whether this process is a shell.
[[nodiscard]] bool is_shell();
// This process is a shell that no program has started as a probe, or a child that one has forked.
[[nodiscard]] bool is_wrapping_shell();
// This process is a login shell that has yet to come to its script or command, or a child that it
// has forked. What fails there is not the job's program.
[[nodiscard]] bool is_reading_profile();
// The NAME=VALUE that tells the same to what this process is about to run, or else null.
[[nodiscard]] const char* mark_of_profiles_command();
void note_failed_exec();
// `status` is this process's own, as exit() takes it.
void tell_if_never_started(int status);
// `wait_status` is a child's.
void tell_if_missing(int wait_status);

}  // namespace pset::mend
