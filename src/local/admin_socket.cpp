#include "local/admin_socket.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "base/duration.hpp"

namespace pset::admin {
namespace {

class Call {
 public:
  Call(Descriptor socket, const std::filesystem::path& dir, Duration timeout)
      : socket_(std::move(socket)), daemon_("the daemon on " + dir.string()), timeout_(timeout) {}

  Result<> send(std::string_view bytes) {
    while (!bytes.empty()) {
      if (Result<> ready = wait_for(POLLOUT); !ready) return ready;
      const ssize_t count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (count < 0 && errno != EAGAIN) return hung_up();
      if (count > 0) bytes.remove_prefix(count);
    }
    ::shutdown(socket_.get(), SHUT_WR);
    return {};
  }

  Result<std::string> receive(std::string_view banner) {
    std::string bytes;
    std::array<char, 16 << 10> block;
    while (bytes.size() <= kMaxMessageBytes) {
      if (const Result<> ready = wait_for(POLLIN); !ready) return tl::unexpected(ready.error());
      const ssize_t count = ::recv(socket_.get(), block.data(), block.size(), 0);
      if (count == 0 || (count < 0 && errno != EAGAIN)) break;
      if (count > 0) bytes.append(block.data(), count);
    }
    if (bytes.size() < banner.size()) return hung_up();
    if (!bytes.starts_with(banner)) {
      return fail(PSET_CONFLICT, "{} is of another release; use that release's pset", daemon_);
    }
    return bytes.substr(banner.size());
  }

 private:
  Result<> wait_for(short events) const {
    pollfd watched{.fd = socket_.get(), .events = events};
    while (true) {
      const auto spent =
          std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_);
      if (spent >= timeout_) {
        return fail(PSET_TIMED_OUT, "{} did not answer within {}", daemon_,
                    format_duration(timeout_));
      }
      const Duration wait = std::min<Duration>(timeout_ - spent, std::chrono::hours(1));
      if (::poll(&watched, 1, std::chrono::ceil<std::chrono::milliseconds>(wait).count()) > 0)
        return {};
    }
  }

  [[nodiscard]] tl::unexpected<Error> hung_up() const {
    return fail(PSET_UNREACHABLE, "{} hung up without an answer", daemon_);
  }

  Descriptor socket_;
  std::string daemon_;
  Duration timeout_;
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
};

}  // namespace

Result<std::string> exchange(Descriptor socket, const std::filesystem::path& dir,
                             std::string_view banner, std::string_view request, Duration timeout) {
  Call call(std::move(socket), dir, timeout);
  return call.send(std::string(banner).append(request)).and_then([&] {
    return call.receive(banner);
  });
}

}  // namespace pset::admin
