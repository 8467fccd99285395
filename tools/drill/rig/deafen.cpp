#include "rig/deafen.hpp"

#include <fmt/format.h>
#include <linux/filter.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/descriptor.hpp"
#include "rig/system.hpp"

namespace pset::drill {

void deafen(pid_t child) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  const Descriptor process(
      static_cast<int>(checked(::syscall(SYS_pidfd_open, child, 0), "pidfd_open")));
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", child))) {
    const int number = std::stoi(entry.path().filename());
    const Descriptor copy(static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    // It may have closed that one, or exited, just before it stopped.
    if (!copy && (errno == EBADF || errno == ESRCH)) continue;
    checked(copy.get(), "pidfd_getfd");
    // These fail for all but sockets.
    ::setsockopt(copy.get(), SOL_SOCKET, SO_MARK, &kDeafMark, sizeof kDeafMark);
    ::setsockopt(copy.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
  }
}

}  // namespace pset::drill
