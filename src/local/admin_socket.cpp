#include "local/admin_socket.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "base/duration.hpp"

namespace pset::admin {
namespace {

class Call {
 public:
  Call(Descriptor socket, const std::filesystem::path& dir, Duration timeout, int cancel)
      : socket_(std::move(socket)),
        daemon_("the daemon on " + dir.string()),
        timeout_(timeout),
        cancel_(cancel) {}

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
    std::array watched{pollfd{socket_.get(), events}, pollfd{cancel_, POLLIN}};
    while (true) {
      const auto spent =
          std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_);
      if (spent >= timeout_) {
        return fail(PSET_TIMED_OUT, "{} did not answer within {}", daemon_,
                    format_duration(timeout_));
      }
      const Duration wait = std::min<Duration>(timeout_ - spent, std::chrono::hours(1));
      const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(wait).count();
      if (::poll(watched.data(), watched.size(), static_cast<int>(milliseconds)) <= 0) continue;
      if (watched[0].revents != 0) return {};
      return fail(PSET_SUPERSEDED, "the call to {} was cancelled", daemon_);
    }
  }

  [[nodiscard]] tl::unexpected<Error> hung_up() const {
    return fail(PSET_UNREACHABLE, "{} hung up without an answer", daemon_);
  }

  Descriptor socket_;
  std::string daemon_;
  Duration timeout_;
  int cancel_;
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
};

}  // namespace

Result<std::string> exchange(Descriptor socket, const std::filesystem::path& dir,
                             std::string_view banner, std::string_view request, Duration timeout,
                             int cancel) {
  Call call(std::move(socket), dir, timeout, cancel);
  return call.send(std::string(banner).append(request)).and_then([&] {
    return call.receive(banner);
  });
}

}  // namespace pset::admin
