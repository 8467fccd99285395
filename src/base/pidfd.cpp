#include "base/pidfd.hpp"

#include <sys/ioctl.h>

#include <array>
#include <cstdint>

namespace pset {
namespace {

// From <linux/pidfd.h> and <sys/syscall.h>, whose older versions lack them. The calls have these
// numbers on every architecture.
constexpr int kPidfdSendSignal = 424;
constexpr int kPidfdOpen = 434;
constexpr uint64_t kInfoExit = 1U << 3;
struct PidfdInfo {
  uint64_t mask = 0;
  uint64_t cgroup = 0;
  std::array<uint32_t, 11> ids{};
  int32_t exit_code = 0;
};
constexpr auto kGetInfo = _IOWR(0xFF, 11, PidfdInfo);

}  // namespace

Descriptor open_pidfd(pid_t pid) {
  return Descriptor(static_cast<int>(::syscall(kPidfdOpen, pid, 0)));
}

// Signal 0 is only a test, which a zombie still passes.
bool is_reaped(const Descriptor& pidfd) {
  return ::syscall(kPidfdSendSignal, pidfd.get(), 0, nullptr, 0) != 0 && errno == ESRCH;
}

std::optional<int> wait_status_of(const Descriptor& pidfd) {
  PidfdInfo info{.mask = kInfoExit};
  if (::ioctl(pidfd.get(), kGetInfo, &info) != 0 || (info.mask & kInfoExit) == 0)
    return std::nullopt;
  return info.exit_code;
}

}  // namespace pset
