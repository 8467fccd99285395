#include "launch/stdio/output.hpp"

#include <fcntl.h>
#include <poll.h>
#include <pty.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <csignal>
#include <cstring>
#include <set>

#include "base/duration.hpp"
#include "base/text.hpp"
#include "os/framed_socket.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

// The start of a line waits no longer for its end, so that prompts and progress marks show.
constexpr std::chrono::milliseconds kLongestDelay{200};
// A read this large is part of one long write, and not a progress mark.
constexpr ssize_t kBulkBytes = 1024;
// Such output is cut wherever the terminal is full, and a busy host may stall its writer there.
constexpr std::chrono::seconds kLongestDelayAfterBulk{3};
constexpr size_t kLongestLineBytes = size_t{1} << 20;
constexpr Duration kLongestTurn = std::chrono::milliseconds(500);
constexpr int kReadsToEmpty = 256;  // a terminal gives 4 KiB in each

// They outlast the process that has set them, and a writer that does not block loses lines.
void reset_modes(int end) {
  fcntl(end, F_SETFL, 0);
  termios modes{};
  if (tcgetattr(end, &modes) != 0) return;
  cfmakeraw(&modes);
  tcsetattr(end, TCSANOW, &modes);
}

}  // namespace

Result<std::unique_ptr<Output>> Output::open(size_t slots, bool label, int lock,
                                             const std::string& world) {
  std::unique_ptr<Output> output(new Output);
  output->world_ = world;
  output->bell_ = Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!output->bell_) return fail_errno("make a pipe for output");
  output->label_ = label;
  output->lock_ = lock;
  output->slots_.resize(slots);
  Result<> made;
  for (Slot& slot : output->slots_) {
    if (made && world.empty()) made = output->renew(slot, "");
  }
  return made.and_then([&] { return output->add_pipe(O_NONBLOCK, "", &output->own_errors_); })
      .map([&](Descriptor errors) {
        output->own_errors_ = std::move(errors);
        std::promise<void> done;
        output->done_ = done.get_future();
        output->thread_ = std::thread([self = output.get(), done = std::move(done)]() mutable {
          self->run();
          self->call_on_file(::close);
          done.set_value();
        });
        return std::move(output);
      });
}

void Output::print_to(Descriptor file) { file_ = file.release(); }

void Output::close() {
  finishing_ = true;
  slots_.clear();
  own_errors_ = {};
  eventfd_write(bell_.get(), 1);
}

bool Output::has_finished() const {
  return finishing_ && done_.wait_for(Duration()) == std::future_status::ready;
}

bool Output::finish(Duration limit) {
  close();
  if (!thread_.joinable()) return true;
  while (done_.wait_for(kLongestTurn) != std::future_status::ready) {
    if (limit == Duration() || hung_for(current_time()) < limit) continue;
    loss_ = fmt::format("output was lost: a write to its file hung for {}", format_duration(limit));
    thread_.detach();
    return false;
  }
  thread_.join();
  return true;
}

Duration Output::hung_for(Time now) {
  const Duration elapsed = std::min(now - std::exchange(seen_at_, now), kLongestTurn);
  const uint64_t calls = file_calls_;
  const bool hangs = std::exchange(seen_calls_, calls) == calls && calls % 2 == 1;
  return hung_for_ = hangs ? hung_for_ + elapsed : Duration();
}

std::string Output::loss() const {
  if (!loss_.empty()) return named(loss_);
  return complained_ ? named("output was lost") : "";
}

std::string Output::named(std::string_view text) const {
  return world_.empty() ? std::string(text) : fmt::format("{}: {}", world_, text);
}

Result<Output::Outlets> Output::assign(size_t slot, uint32_t rank) {
  sync_ = Sync::kUnasked;
  Slot& chosen = slots_[slot];
  const std::string label =
      label_ ? fmt::format("{}{}{}: ", world_, world_.empty() ? "" : "/", rank) : "";
  // A line that a killed rank has left open must not run into its successor's first.
  const Result<> ready =
      chosen.output && label == chosen.label && !has_open_line_ ? Result<>() : renew(chosen, label);
  for (const int end : {chosen.output.get(), chosen.errors.get()}) reset_modes(end);
  return ready.map([&] { return Outlets{chosen.output.get(), chosen.errors.get()}; });
}

int Output::errors_of(size_t slot) {
  Slot& chosen = slots_[slot];
  if (chosen.errors) return chosen.errors.get();
  Result<Descriptor> errors = add_pipe(0, "", &chosen.errors);
  if (!errors) return own_errors();
  chosen.errors = std::move(*errors);
  return chosen.errors.get();
}

void Output::say(std::string_view text) const {
  const std::string line = fmt::format("pset: {}\n", printable(named(text)));
  std::ignore = write(own_errors(), line.data(), line.size());
}

void Output::note_loss(std::string_view why) {
  if (!loss_.empty()) return;
  loss_ = fmt::format("output may be lost: {}", why);
  say(loss_);
}

// The old channels may still hold another rank's lines.
Result<> Output::renew(Slot& slot, const std::string& label) {
  return add_terminal(label, &slot.output).and_then([&](Descriptor output) {
    return add_pipe(0, label, &slot.errors).map([&](Descriptor errors) {
      slot = {std::move(output), std::move(errors), label};
    });
  });
}

Result<Descriptor> Output::add_terminal(const std::string& label, const Descriptor* stream) {
  termios raw{};
  cfmakeraw(&raw);
  std::array<int, 2> ends{};
  // Linux has 4,096 terminals for all users.
  if (openpty(ends.data(), &ends[1], nullptr, &raw, nullptr) != 0 && pipe(ends.data()) != 0) {
    return fail_errno("open a terminal or a pipe for a slot's output");
  }
  for (const int end : ends) fcntl(end, F_SETFD, FD_CLOEXEC);
  return add_channel(ends, STDOUT_FILENO, label, stream);
}

Result<Descriptor> Output::add_pipe(int flags, const std::string& label, const Descriptor* stream) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | flags) != 0) return fail_errno("make a pipe for output");
  return add_channel(ends, STDERR_FILENO, label, stream);
}

Descriptor Output::add_channel(std::array<int, 2> ends, int target, const std::string& label,
                               const Descriptor* stream) {
  const std::lock_guard lock(mutex_);
  added_.push_back({Descriptor(ends[0]), target, label, stream});
  eventfd_write(bell_.get(), 1);
  return Descriptor(ends[1]);
}

// Drops those that have ended, and takes up new ones. False if none is left.
bool Output::update(std::vector<Channel>& channels) {
  std::erase_if(channels, [](const Channel& channel) { return !channel.source; });
  const std::lock_guard lock(mutex_);
  for (Channel& added : std::exchange(added_, {})) {
    for (Channel& older : channels)
      older.has_successor = older.has_successor || older.stream == added.stream;
    channels.push_back(std::move(added));
  }
  return !channels.empty();
}

bool Output::is_drained() {
  const std::lock_guard lock(mutex_);
  return added_.empty() && !idle_on_.empty() && poll(idle_on_.data(), idle_on_.size(), 0) == 0;
}

bool Output::is_saved() {
  if (!is_drained()) return false;
  if (!has_own_file() || bytes_read_ == 0) return true;
  if (Sync unasked = Sync::kUnasked; sync_.compare_exchange_strong(unasked, Sync::kAsked))
    eventfd_write(bell_.get(), 1);
  return sync_ == Sync::kDone;
}

void Output::set_idle_on(const std::vector<pollfd>& watched) {
  const std::lock_guard lock(mutex_);
  idle_on_ = watched;
}

void Output::run() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);  // SIGPIPE too: output that nobody reads is dropped
  constexpr Duration kIdle = std::chrono::hours(1);
  Duration patience = kIdle;  // of the line that has waited longest
  Time polled = current_time();
  std::vector<pollfd> watched;
  for (std::vector<Channel> channels; update(channels);) {
    watched.clear();
    for (const Channel& channel : channels) watched.push_back({channel.source.get(), POLLIN});
    watched.push_back({bell_.get(), POLLIN});
    const Time idle_since = current_time();
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(patience);
    const bool finishing = finishing_;
    if (patience == kIdle) set_idle_on(watched);
    poll(watched.data(), watched.size(), finishing ? 0 : static_cast<int>(wait.count()));
    set_idle_on({});
    if (eventfd_t rings = 0; watched.back().revents != 0) eventfd_read(bell_.get(), &rings);
    if (Sync step = Sync::kAsked; sync_.compare_exchange_strong(step, Sync::kUnderWay)) {
      call_on_file(fdatasync);
      step = Sync::kUnderWay;
      sync_.compare_exchange_strong(step, Sync::kDone);
    }
    const Time last_polled = std::exchange(polled, current_time());
    patience = kIdle;
    std::set<const Descriptor*> served;
    for (size_t position = 0; position < channels.size(); ++position) {
      Channel& channel = channels[position];
      const bool readable = watched[position].revents != 0;
      // A dead rank's lines go before its successor's, unless something keeps adding to them.
      if (readable && !served.insert(channel.stream).second &&
          channel.rounds_behind < kReadsToEmpty) {
        ++channel.rounds_behind;
        continue;
      }
      // More of a line may have come long ago, while we waited for our own reader.
      channel.waited += polled - (readable ? idle_since : last_polled);
      // A process that has detached may hold it open, or even keep writing to it.
      const bool ended =
          readable ? !take_in(channel) || (finishing && ++channel.last_reads == kReadsToEmpty)
                   : finishing;
      if (ended) channel.source = {};
      if (ended && channel.is_in_a_line() &&
          (!finishing_ || channel.has_successor || !world_.empty()))
        channel.buffered += '\n';
      const bool overdue = channel.waited >= kLongestDelay;
      const bool whole = ended || overdue || channel.buffered.size() >= kLongestLineBytes;
      pass_on(channel, whole ? channel.buffered.size() : channel.buffered.rfind('\n') + 1);
      if (!channel.buffered.empty()) patience = std::min(patience, kLongestDelay - channel.waited);
    }
    has_open_line_ = std::ranges::any_of(channels, &Channel::is_in_a_line);
  }
}

// False at the end of its input.
bool Output::take_in(Channel& channel) {
  std::array<char, 65536> buffer;  // NOLINT(*-member-init): read() fills it
  const ssize_t count = read(channel.source.get(), buffer.data(), buffer.size());
  if (count <= 0) return count < 0 && errno == EAGAIN;
  const std::string_view bytes(buffer.data(), count);
  if (count >= kBulkBytes) {
    channel.waited = kLongestDelay - kLongestDelayAfterBulk;
  } else if (channel.buffered.empty() || bytes.find('\n') != std::string::npos) {
    channel.waited = std::min(channel.waited, Duration());
  }
  channel.buffered += bytes;
  if (channel.stream == &own_errors_) return true;
  bytes_read_ += count;
  has_open_line_ = true;  // anything may pile up behind these bytes while we write them
  return true;
}

// In pieces that a pipe takes whole, since other launchers may write to the same.
void Output::pass_on(Channel& channel, size_t count) {
  if (count == 0) return;
  busy_ = true;
  const int target = target_of(channel);
  const bool locked = target == channel.target && take_turn(target);
  std::string piece;
  for (std::string_view rest(channel.buffered.data(), count); !rest.empty();) {
    const std::string_view line = rest.substr(0, std::min(rest.find('\n'), rest.size() - 1) + 1);
    const std::string_view prefix = channel.in_line ? std::string_view() : channel.label;
    if (piece.size() + prefix.size() + line.size() > PIPE_BUF) {
      deliver(target, std::exchange(piece, {}));
    }
    (piece += prefix) += line;
    channel.in_line = !line.ends_with('\n');
    rest.remove_prefix(line.size());
  }
  deliver(target, piece);
  if (locked) flock(lock_, LOCK_UN);
  busy_ = false;
  channel.buffered.erase(0, count);
}

int Output::target_of(const Channel& channel) const {
  return has_own_file() && channel.stream != &own_errors_ ? file_.load() : channel.target;
}

// A network file system may tell of a failed write only at a sync or a close. Pipes and devices
// have no sync.
void Output::call_on_file(int (*call)(int)) {
  if (!has_own_file()) return;
  ++file_calls_;
  const bool has_failed = call(file_) != 0 && errno != EINTR && errno != EINVAL && errno != EROFS;
  ++file_calls_;
  if (has_failed) complain();
}

// A longer line is whole only if nobody writes between its pieces. But a launcher that is stopped
// with the lock must not hold up the others' output, and its holder waits only while that is full.
bool Output::take_turn(int target) {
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

bool Output::is_file(int target) {
  if (const auto known = is_file_.find(target); known != is_file_.end()) return known->second;
  struct stat facts {};
  ++file_calls_;  // only a file makes this hang
  const bool found = fstat(target, &facts) == 0 && S_ISREG(facts.st_mode);
  ++file_calls_;
  is_file_[target] = found;
  return found;
}

void Output::deliver(int target, std::string_view bytes) {
  const int count = is_file(target) ? 1 : 0;
  file_calls_ += count;
  const bool written = write_all(target, bytes);
  file_calls_ += count;
  if (!written && errno != EPIPE) complain();
}

void Output::complain() {
  if (complained_.exchange(true)) return;
  const std::string why = fmt::format("output is being lost: {}", std::strerror(errno));
  write_all(STDERR_FILENO, fmt::format("pset: {}\n", named(why)));
}

}  // namespace pset::launch
