// A task's program that exits with 0 because of SIGTERM or SIGINT has not finished, and only the
// program sees a signal that is sent to it alone. So there our handler stands in front of the
// program's. It does too for the MPI library, which must know whether an exit answers that signal.
#pragma once

#include <atomic>
#include <csignal>

namespace pset::mend {

// Whether our handler stands in front of the program's for that signal.
[[nodiscard]] bool is_followed_stop(int signal);
// Makes it do so for SIGTERM from now on. The flag is set once the process has taken the signal.
const std::atomic<bool>& follow_sigterm();
// Tells the supervisor of a signal that this process has taken, if it is one of those and another
// process has sent it.
void tell_if_stopped(int signal, const siginfo_t* info);
// Takes each signalfd that the process makes.
void note_signalfd(int file, const sigset_t* signals);
// As tell_if_stopped(), for what has been read from any file.
void tell_if_stop_was_read(int file, const void* bytes, ssize_t size);
// As sigaction() for a followed signal. `next` is the C library's.
int set_stop_action(decltype(&::sigaction) next, int signal, const struct sigaction* action,
                    struct sigaction* old);

}  // namespace pset::mend
