#include "proctrack/report_socket.hpp"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <sys/epoll.h>

#include "os/framed_socket.hpp"
#include "os/random_name.hpp"

namespace pset::launch {
namespace {

// The filter runs in the sender's own call. So a stranger's datagram takes no room in the queue,
// and a descriptor in it is closed by the stranger. Closing one here could block for as long as
// they like.
bool require_password(const Descriptor& socket, const ReportPassword& password) {
  constexpr uint8_t kWords = sizeof password / sizeof(uint32_t);
  std::vector<sock_filter> steps;
  for (uint8_t word = 0; word < kWords; ++word) {
    uint32_t expected = 0;
    std::memcpy(&expected, &password.at(word * sizeof expected), sizeof expected);
    const auto offset = static_cast<uint32_t>(offsetof(Report, password) + word * sizeof expected);
    const auto to_refusal = static_cast<uint8_t>(2 * (kWords - word) - 1);
    steps.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset));
    steps.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(expected), 0, to_refusal));
  }
  steps.push_back(BPF_STMT(BPF_RET | BPF_K, UINT32_MAX));
  steps.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  const sock_fprog program{static_cast<uint16_t>(steps.size()), steps.data()};
  return setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

Result<Descriptor> listen_at(const ReportAddress& address) {
  Descriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  name_senders(socket.get());
  // SO_PASSPIDFD, which older headers lack. It outlasts the sender's reaping since Linux 6.17.
  constexpr int kPassPidfd = 76;
  const int yes = 1;
  setsockopt(socket.get(), SOL_SOCKET, kPassPidfd, &yes, sizeof yes);
  // A sandbox's kernel may have no filters. It has no other users either.
  const bool is_guarded = require_password(socket, address.password) || errno == ENOPROTOOPT;
  if (!is_guarded || bind(socket.get(), reinterpret_cast<const sockaddr*>(&address.socket),
                          sizeof address.socket) != 0) {
    return fail_errno("make a socket for the ranks' reports");
  }
  return socket;
}

}  // namespace

Result<Reports> Reports::open(const std::filesystem::path& folder) {
  Reports reports;
  reports.name_ = fmt::format("pset-{}.{}", random_name(), random_name());
  return listen_at(report_address(reports.name_.c_str()))
      .and_then([&](Descriptor socket) {
        reports.socket_ = std::move(socket);
        return folder.empty() ? Result<>() : reports.listen_in(folder);
      })
      .map([&] { return std::move(reports); });
}

// A folder that is full, or has just been emptied, must not keep the world from starting.
Result<> Reports::listen_in(const std::filesystem::path& folder) {
  ReportAddress address{.password = report_address(name_.c_str()).password};
  (folder / kProgressSocket)
      .native()
      .copy(address.socket.sun_path, sizeof address.socket.sun_path - 1);
  Result<Descriptor> socket = listen_at(address);
  if (!socket) return {};
  in_folder_ = *std::move(socket);
  both_ = Descriptor(epoll_create1(EPOLL_CLOEXEC));
  for (const int one : {socket_.get(), in_folder_.get()}) {
    epoll_event readable{EPOLLIN};
    if (!both_ || epoll_ctl(both_.get(), EPOLL_CTL_ADD, one, &readable) != 0)
      return fail_errno("make a socket for the ranks' reports");
  }
  return {};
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
    ssize_t size = receive(socket_.get(), &report, sizeof report, sender, &pidfd);
    if (size < 0 && in_folder_) size = receive(in_folder_.get(), &report, sizeof report, sender);
    if (size < 0) break;
    if (report.kind > Report::Kind::kCallsInit) pidfd = {};
    // A rank may have passed its environment to a program of another user.
    if (size == sizeof report && sender.uid == getuid())
      taken.push_back({sender.pid, report, std::move(pidfd)});
  }
  return taken;
}

}  // namespace pset::launch
