#include "proctrack/report_socket.hpp"

#include "os/framed_socket.hpp"
#include "os/random_name.hpp"

namespace pset::launch {

Result<Reports> Reports::open() {
  Reports reports;
  reports.name_ = "pset-" + random_name();
  const sockaddr_un address = report_address(reports.name_.c_str());
  reports.socket_ = Descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  name_senders(reports.descriptor());
  // SO_PASSPIDFD, which older headers lack. It outlasts the sender's reaping since Linux 6.17.
  constexpr int kPassPidfd = 76;
  const int yes = 1;
  setsockopt(reports.descriptor(), SOL_SOCKET, kPassPidfd, &yes, sizeof yes);
  if (bind(reports.descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address) !=
      0) {
    return fail_errno("make a socket for the ranks' reports");
  }
  return reports;
}

std::string Reports::setting(size_t position, uint32_t world_size) const {
  return fmt::format("{}:{}::{}", position, world_size, name_);
}

void Reports::name_as_warden(std::string& setting) const {
  setting.insert(setting.rfind(':'), name_);
}

std::vector<Reports::Received> Reports::take() const {
  constexpr int kMostAtOnce = 4096;  // more than the socket holds; a flood must not stall the loop
  std::vector<Received> taken;
  Report report;
  ucred sender{};
  for (int count = 0; count < kMostAtOnce; ++count) {
    Descriptor pidfd;
    const ssize_t size = receive(descriptor(), &report, sizeof report, sender, &pidfd);
    if (size < 0) break;
    if (report.kind > Report::Kind::kCallsInit) pidfd = {};
    // Any user can write to an abstract socket.
    if (size == sizeof report && sender.uid == getuid())
      taken.push_back({sender.pid, report, std::move(pidfd)});
  }
  return taken;
}

}  // namespace pset::launch
