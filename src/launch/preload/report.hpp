// What the preloaded library tells the launcher from inside a rank's processes, one datagram each.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdint>
#include <cstring>

namespace pset::launch {

// With these, schedulers and users tell a program something and expect it to go on.
constexpr std::array kWarnings{SIGUSR1, SIGUSR2, SIGXCPU, SIGALRM, SIGURG};
[[nodiscard]] constexpr bool is_warning(int signal) {
  return std::ranges::count(kWarnings, signal) > 0;
}

// Holds "POSITION:SIZE:SOCKET". SIZE is what MPI_COMM_WORLD's must be, or 0 for any.
constexpr const char* kLauncherVariable = "PSET_LAUNCHER";

struct Report {
  enum class Kind : uint32_t {
    kLinkedToMpi,     // the sender has started, and its own code has MPI calls
    kCallsInit,       // it is entering MPI_Init
    kWrongSize,       // MPI_Init gave it another world than ours, so it exits
    kExits,           // `value` is a status as wait() gives it
    kReaped,          // likewise, of `child`; not sent for 0
    kLoadsMpi,        // `child`, or else the sender, runs a file with MPI; `value` is a Linkage
    kLeadsGroup,      // it has made a process group; this one goes to the warden
    kOwnHandler,      // `value` is a warning
    kLibraryHandler,  // likewise
    kAwaitsSignal,    // likewise; it takes that without a handler, as by sigwait()
    kExecs,           // so what it has said of itself no longer holds
    kReapedUnnamed,   // `value` is the status of a child whose id it does not know
    kStarted          // only to a task's supervisor; `value` is the sender's parent
  };

  Kind kind = Kind::kLinkedToMpi;
  int32_t value = 0;
  int32_t child = 0;
  uint32_t position = 0;  // of the sender's rank, among the node's
};

// It is abstract, so nobody's cleaning of a folder removes it.
[[nodiscard]] inline sockaddr_un report_address(const char* socket) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::memcpy(&address.sun_path[1], socket, strnlen(socket, sizeof address.sun_path - 1));
  return address;
}

// The warden's socket, beside the launcher's.
[[nodiscard]] inline sockaddr_un wardens_address(sockaddr_un address) {
  address.sun_path[sizeof address.sun_path - 1] = 'w';
  return address;
}

}  // namespace pset::launch
