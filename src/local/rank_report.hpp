// What a rank's processes tell their launcher or their task's supervisor, one datagram each. All
// come from the preloaded library, but for kCallsExit, kMayAttach, kAttached, kMayMissStop and
// kProgress, which libpset sends.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstring>
#include <ctime>

namespace pset::launch {

// With these, schedulers and users tell a program something and expect it to go on.
constexpr std::array kWarnings{SIGUSR1, SIGUSR2, SIGXCPU, SIGALRM, SIGURG};
[[nodiscard]] constexpr bool is_warning(int signal) {
  return std::ranges::count(kWarnings, signal) > 0;
}

// Holds "POSITION:SIZE:WARDEN:SOCKET". SIZE is what MPI_COMM_WORLD's must be, or 0 for any. The
// last two are sockets, each as "NAME.PASSWORD", and a task has no WARDEN.
constexpr const char* kLauncherVariable = "PSET_LAUNCHER";

// Holds a folder that lasts as long as the world, for notes on the programs that have been read.
constexpr const char* kMarksVariable = "PSET_PROGRAM_MARKS";

// The ranks of a world with a limit on progress also have this socket beside $PSET_WORLD_FILE. It
// is for those in a network namespace of their own, and takes the same password.
constexpr const char* kProgressSocket = "progress.sock";

// Every user can see an abstract socket's name, and write to it. So the kernel drops each datagram
// that lacks the password, which only the ranks' environment has.
using ReportPassword = std::array<char, 16>;

struct Report {
  enum class Kind : uint32_t {
    kLinkedToMpi,     // the sender has started, and its own code has MPI calls
    kCallsInit,       // it is entering MPI_Init
    kWrongSize,       // MPI_Init gave it another world than ours, so it exits
    kExits,           // `value` is a status as wait() gives it
    kReaped,          // likewise, of `child`
    kLoadsMpi,        // `child`, or else the sender, runs a file with MPI; `value` is a Linkage
    kLeadsGroup,      // it has made a process group; all but a first process tell the warden
    kOwnHandler,      // `value` is a warning
    kLibraryHandler,  // likewise
    kAwaitsSignal,    // likewise; it takes that without a handler, as by sigwait()
    kExecs,           // so what it has said of itself no longer holds
    kReapedUnnamed,   // `value` is the status of a child whose id it does not know
    kStarted,         // only to a task's supervisor; `value` is the sender's parent
    kCallsExit,       // as kExits, but from libpset, and before other exit handlers have run
    kSuspectEnded,    // as kExits, of something that may have been the program
    kCommandFailed,   // as kExits, of a wrapper's command, which may have a `name`
    kDropsLibrary,    // it starts a command without the preloaded library
    kMayAttach,       // only to a task's supervisor: it has libpset; `value` 0 takes that back
    kAborts,          // the sender is entering MPI_Abort
    kSharedHandler,   // as kLibraryHandler, but that one function may also be meant for the warning
    kFinalized,       // it has left its PMIx server
    kAttached,        // only to a task's supervisor: `value` is its id, `child` half of the job's
    kKills,           // it is about to send SIGKILL to `child`, which is as kill() takes it
    kToldToStop,      // likewise only to that: the sender has taken the signal `value`
    kCannotRunFile,   // as kExits, of a command with a path for which a shell tries no exec
    kReapedParent,    // the command `child`, whose kReaped follows, had reaped a child of its own
    kReapsHelper,     // the sender will reap a child unseen, and that is no command
    kMayMissStop,     // only to a task's supervisor: it takes SIGTERM where we can't see that
    kProgress         // only to a launcher: a call of pset_progress() for the mark `value`
  };

  Kind kind = Kind::kLinkedToMpi;
  int32_t value = 0;
  int32_t child = 0;
  uint32_t position = 0;  // of the sender's rank, among the node's
  std::chrono::steady_clock::time_point sent;
  // The sender's nearest, in kLinkedToMpi and kLoadsMpi. They may be gone when the report is read.
  std::array<int32_t, 8> ancestors{};
  std::array<char, 16> name{};  // of a command, as the kernel has it
  ReportPassword password{};
};

struct ReportAddress {
  sockaddr_un socket{.sun_family = AF_UNIX};
  ReportPassword password{};
};

// It is abstract, so nobody's cleaning of a folder removes it. A colon ends the text.
[[nodiscard]] inline ReportAddress report_address(const char* text) {
  ReportAddress address;
  const size_t length = std::strcspn(text, ".:");
  std::memcpy(&address.socket.sun_path[1], text,
              std::min(length, sizeof address.socket.sun_path - 1));
  if (text[length] != '.') return address;
  const char* const password = text + length + 1;
  std::memcpy(address.password.data(), password,
              std::min(std::strcspn(password, ":"), address.password.size()));
  return address;
}

// A socket for each report, since a program may close any descriptor that we would keep. False if
// nobody listens. It keeps errno, and is safe in a signal handler and after vfork.
inline bool send_report(const ReportAddress& address, Report report, int flags = 0) {
  const int error = errno;
  report.password = address.password;
  timespec now{};
  ::clock_gettime(CLOCK_MONOTONIC, &now);  // the preloaded library has no C++ runtime
  report.sent = decltype(report.sent)(std::chrono::seconds(now.tv_sec) +
                                      std::chrono::nanoseconds(now.tv_nsec));
  const int socket = ::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  ssize_t sent = 0;
  do {
    sent = ::sendto(socket, &report, sizeof report, MSG_NOSIGNAL | flags,
                    reinterpret_cast<const sockaddr*>(&address.socket), sizeof address.socket);
  } while (sent < 0 && errno == EINTR);
  ::close(socket);
  errno = error;
  return sent > 0;
}

}  // namespace pset::launch
