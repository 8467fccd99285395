// A program that is missing never runs, so only the shell that was to start it can tell of it.
#pragma once

namespace pset::mend {

// All are safe after vfork.
[[nodiscard]] bool is_shell_or_script(const char* file);
void note_failed_exec();
// `status` is this process's own, as exit() takes it.
void tell_if_exec_failed(int status);
// `wait_status` is a child's.
void tell_if_missing(int wait_status);

}  // namespace pset::mend
