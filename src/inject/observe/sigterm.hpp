// A task's program that exits with 0 because of SIGTERM has not finished, and only the program sees
// a signal that is sent to it alone. So there our handler stands in front of the program's.
#pragma once

#include <csignal>

namespace pset::mend {

[[nodiscard]] bool is_tasks_stop(int signal);
// Tells the supervisor of a signal that this process has taken, if it is that one and another
// process has sent it.
void tell_if_stopped(int signal, const siginfo_t* info);
// Takes each signalfd that the process makes.
void note_signalfd(int file, const sigset_t* signals);
// As tell_if_stopped(), for what has been read from any file.
void tell_if_stop_was_read(int file, const void* bytes, ssize_t size);
// As sigaction() for that signal. `next` is the C library's.
int set_stop_action(decltype(&::sigaction) next, const struct sigaction* action,
                    struct sigaction* old);

}  // namespace pset::mend
