#include "launch/relay.hpp"

#include <fcntl.h>
#include <poll.h>
#include <pty.h>
#include <sys/file.h>

#include <array>
#include <climits>
#include <csignal>
#include <cstring>

#include "launch/connection.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

// The start of a line waits no longer for its end, so that prompts and progress marks show.
constexpr std::chrono::milliseconds kLongestDelay{200};
// A read this large is part of one long write, and not a progress mark.
constexpr ssize_t kBulkBytes = 1024;
constexpr size_t kLongestLineBytes = size_t{1} << 20;

}  // namespace

Result<std::unique_ptr<Relay>> Relay::open(size_t slots, bool label, int lock) {
  std::unique_ptr<Relay> relay(new Relay);
  relay->label_ = label;
  relay->lock_ = lock;
  Result<> made;
  for (size_t slot = 0; made && slot < slots; ++slot) {
    made = relay->add_terminal().and_then([&] { return relay->add_pipe(0); });
  }
  return made.and_then([&] { return relay->add_pipe(O_NONBLOCK); }).map([&] {
    relay->thread_ = std::thread(&Relay::run, relay.get());
    return std::move(relay);
  });
}

bool Relay::finish() {
  for (Channel& channel : channels_) channel.inlet = {};
  if (thread_.joinable()) thread_.join();
  return !complained_ && !lost_;
}

Relay::Outlets Relay::assign(size_t slot, uint32_t rank) {
  Channel& output = channels_[2 * slot];
  Channel& errors = channels_[2 * slot + 1];
  if (label_) output.label = errors.label = rank;
  return {output.inlet.get(), errors.inlet.get()};
}

void Relay::say(std::string_view text) const {
  const std::string line = fmt::format("pset: {}\n", text);
  std::ignore = write(own_errors(), line.data(), line.size());
}

void Relay::note_loss(std::string_view why) {
  if (!std::exchange(lost_, true)) say(fmt::format("output may be lost: {}", why));
}

Result<> Relay::add_terminal() {
  termios raw{};
  cfmakeraw(&raw);
  std::array<int, 2> ends{};
  if (openpty(ends.data(), &ends[1], nullptr, &raw, nullptr) != 0) {
    return fail_errno("open a terminal for a slot's output");
  }
  for (const int end : ends) fcntl(end, F_SETFD, FD_CLOEXEC);
  channels_.emplace_back(ends, STDOUT_FILENO);
  return {};
}

Result<> Relay::add_pipe(int flags) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | flags) != 0) return fail_errno("make a pipe for output");
  channels_.emplace_back(ends, STDERR_FILENO);
  return {};
}

void Relay::run() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);  // SIGPIPE too: output that nobody reads is dropped
  std::vector<pollfd> watched;
  for (const Channel& channel : channels_) watched.push_back({channel.source.get(), POLLIN});
  constexpr Duration kIdle = std::chrono::hours(1);
  Duration patience = kIdle;  // of the line that has waited longest
  Time polled = current_time();
  for (size_t open = watched.size(); open > 0;) {
    const Time idle_since = current_time();
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(patience);
    poll(watched.data(), watched.size(), static_cast<int>(wait.count()));
    const Time last_polled = std::exchange(polled, current_time());
    patience = kIdle;
    for (size_t position = 0; position < watched.size(); ++position) {
      Channel& channel = channels_[position];
      const bool readable = watched[position].revents != 0;
      // More of a line may have come long ago, while we waited for our own reader.
      channel.waited += polled - (readable ? idle_since : last_polled);
      const bool ended = readable && !take_in(channel);
      if (ended) watched[position].fd = -1;
      if (ended) --open;
      const bool overdue = channel.waited >= kLongestDelay;
      const bool whole = ended || overdue || channel.buffered.size() >= kLongestLineBytes;
      pass_on(channel, whole ? channel.buffered.size() : channel.buffered.rfind('\n') + 1);
      if (!channel.buffered.empty()) patience = std::min(patience, kLongestDelay - channel.waited);
    }
  }
}

// False at the end of its input.
bool Relay::take_in(Channel& channel) {
  static std::array<char, 65536> buffer;
  const ssize_t count = read(channel.source.get(), buffer.data(), buffer.size());
  if (count <= 0) return count < 0 && errno == EAGAIN;
  const std::string_view bytes(buffer.data(), count);
  if (channel.buffered.empty() || count >= kBulkBytes || bytes.find('\n') != std::string::npos) {
    channel.waited = {};
  }
  channel.buffered += bytes;
  return true;
}

// In pieces that a pipe takes whole, since other launchers may write to the same.
void Relay::pass_on(Channel& channel, size_t count) {
  if (count == 0) return;
  busy_ = true;
  const bool locked = take_turn(channel.target);
  std::string piece;
  for (std::string_view rest(channel.buffered.data(), count); !rest.empty();) {
    const std::string_view line = rest.substr(0, std::min(rest.find('\n'), rest.size() - 1) + 1);
    const int64_t label = channel.in_line ? -1 : channel.label.load();
    const std::string prefix = label < 0 ? "" : fmt::format("{}: ", label);
    if (piece.size() + prefix.size() + line.size() > PIPE_BUF) {
      deliver(channel.target, std::exchange(piece, {}));
    }
    (piece += prefix) += line;
    channel.in_line = !line.ends_with('\n');
    rest.remove_prefix(line.size());
  }
  deliver(channel.target, piece);
  if (locked) flock(lock_, LOCK_UN);
  busy_ = false;
  channel.buffered.erase(0, count);
}

// A longer line is whole only if nobody writes between its pieces. But a launcher that is stopped
// with the lock must not hold up the others' output, and its holder waits only while that is full.
bool Relay::take_turn(int target) {
  constexpr std::chrono::milliseconds kPause{1};
  constexpr int kMaxPauses = 1000;
  if (lock_ < 0) return false;
  for (int pauses = 0; flock(lock_, LOCK_EX | LOCK_NB) != 0;) {
    pollfd room{target, POLLOUT};
    pauses = poll(&room, 1, 0) > 0 ? pauses + 1 : 0;
    out_of_turn_ = out_of_turn_ || pauses == kMaxPauses;
    if (out_of_turn_) return false;
    std::this_thread::sleep_for(kPause);
  }
  out_of_turn_ = false;
  return true;
}

void Relay::deliver(int target, std::string_view bytes) {
  if (write_all(target, bytes) || errno == EPIPE || std::exchange(complained_, true)) return;
  write_all(STDERR_FILENO, fmt::format("pset: output is being lost: {}\n", std::strerror(errno)));
}

}  // namespace pset::launch
