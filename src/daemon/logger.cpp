#include "daemon/logger.hpp"

#include <fmt/chrono.h>
#include <poll.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/text.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

// With every byte escaped, a line still fits the 4,096 bytes that a pipe takes whole.
constexpr size_t kMaxTextBytes = 960;
constexpr Duration kMuteTime = 10s;
constexpr size_t kMaxWaitingLines = 256;
constexpr Duration kLastWordsTime = 1s;

std::string make_line(std::string_view text) {
  const auto now = std::chrono::system_clock::now();
  std::string line =
      fmt::format("{:%FT%T}.{:03}Z ", fmt::gmtime(now), now.time_since_epoch() / 1ms % 1000);
  line += printable(text.substr(0, kMaxTextBytes));
  return line + (text.size() > kMaxTextBytes ? "...\n" : "\n");
}

// It waits even if another process has made the descriptor non-blocking.
bool write_whole(int output, std::string_view line) {
  while (!line.empty()) {
    const ssize_t count = ::write(output, line.data(), line.size());
    if (count < 0 && errno != EAGAIN && errno != EINTR) return false;
    line.remove_prefix(std::max<ssize_t>(count, 0));
    if (pollfd room{.fd = output, .events = POLLOUT}; count < 0) ::poll(&room, 1, -1);
  }
  return true;
}

}  // namespace

// Lines are rare, so the thread lives only while there are any.
struct Logger::Backlog {
  int output = -1;
  std::mutex mutex;
  std::condition_variable emptied;
  std::deque<std::string> lines;
  uint64_t dropped = 0;
  bool has_thread = false;

  void drain() {
    std::unique_lock lock(mutex);
    while (!lines.empty()) {
      const std::string line = std::move(lines.front());
      lines.pop_front();
      lock.unlock();
      const bool written = write_whole(output, line);
      lock.lock();
      if (!written) ++dropped;
      if (written && lines.empty() && dropped > 0) {
        lines.push_back(make_line(
            fmt::format("dropped {} lines that could not be written", std::exchange(dropped, 0))));
      }
    }
    has_thread = false;
    emptied.notify_all();
  }
};

Logger::Logger(int output) : backlog_(std::make_shared<Backlog>()) { backlog_->output = output; }

Logger::~Logger() {
  std::unique_lock lock(backlog_->mutex);
  if (backlog_->has_thread) {
    backlog_->emptied.wait_for(lock, kLastWordsTime, [&] { return !backlog_->has_thread; });
    return;
  }
  // Any lines that are left have found no thread.
  lock.unlock();
  backlog_->drain();
}

void Logger::say(std::string_view text) {
  const std::lock_guard lock(backlog_->mutex);
  if (backlog_->lines.size() < kMaxWaitingLines) {
    backlog_->lines.push_back(make_line(text));
  } else {
    ++backlog_->dropped;
  }
  if (backlog_->has_thread) return;
  try {
    std::thread([backlog = backlog_] { backlog->drain(); }).detach();
    backlog_->has_thread = true;
  } catch (const std::system_error&) {
    // The node is at its limit of threads. The lines wait for the next one.
  }
}

void Logger::complain(Time now, std::string_view subject, const std::string& cause) {
  std::erase_if(muted_until_, [&](const auto& muted) { return muted.second <= now; });
  if (muted_until_.emplace(cause, now + kMuteTime).second)
    say(fmt::format("{}: {}", subject, cause));
}

}  // namespace pset
