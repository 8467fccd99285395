#include "daemon/logger.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

namespace pset {
namespace {

using namespace std::chrono_literals;

// With every byte escaped, a line still fits the 4,096 bytes that a pipe takes whole.
constexpr size_t kMaxTextBytes = 960;
constexpr Duration kMuteTime = 10s;

std::string make_line(std::string_view text) {
  const auto now = std::chrono::system_clock::now();
  std::string line =
      fmt::format("{:%FT%T}.{:03}Z ", fmt::gmtime(now), now.time_since_epoch() / 1ms % 1000);
  for (const char each : text.substr(0, kMaxTextBytes)) {
    if (std::iscntrl(static_cast<unsigned char>(each)) != 0) {
      line += fmt::format("\\x{:02x}", each);
    } else {
      line += each;
    }
  }
  return line + (text.size() > kMaxTextBytes ? "...\n" : "\n");
}

}  // namespace

// O_NONBLOCK on the inherited descriptor would reach the shell that shares it. Opening the pipe or
// terminal again gives this process flags of its own.
Logger::Logger(int output) : output_(output) {
  struct stat facts {};
  ::fstat(output, &facts);
  socket_ = S_ISSOCK(facts.st_mode);
  if (S_ISFIFO(facts.st_mode) || S_ISCHR(facts.st_mode)) {
    const std::string path = fmt::format("/proc/self/fd/{}", output);
    reopened_ = Descriptor(::open(path.c_str(), O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  }
}

void Logger::say(std::string_view text) {
  std::string lines;
  if (dropped_ > 0) lines = make_line(fmt::format("dropped {} lines that nobody read", dropped_));
  dropped_ = write(lines + make_line(text)) ? 0 : dropped_ + 1;
}

void Logger::complain(Time now, std::string_view subject, const std::string& cause) {
  std::erase_if(muted_until_, [&](const auto& muted) { return muted.second <= now; });
  if (muted_until_.emplace(cause, now + kMuteTime).second)
    say(fmt::format("{}: {}", subject, cause));
}

bool Logger::write(std::string_view line) const {
  if (socket_) return ::send(output_, line.data(), line.size(), MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
  if (reopened_) return ::write(reopened_.get(), line.data(), line.size()) > 0;
  // A file, which is always ready, or a pipe or terminal that belongs to another user.
  pollfd room{.fd = output_, .events = POLLOUT};
  return ::poll(&room, 1, 0) == 1 && ::write(output_, line.data(), line.size()) > 0;
}

}  // namespace pset
