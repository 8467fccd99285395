#include "launch/stdio/input_replay.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <array>

#include "local/admin.hpp"
#include "os/background_call.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestPause = 1ms;
constexpr Duration kLongestPause = 100ms;
// The end of a world waits for a call that is under way.
constexpr Duration kCallLimit = 1s;
// For a stream to bring what an earlier world was given. One that stays open and silent, as under
// ssh, would otherwise leave rank 0 waiting for ever.
constexpr Duration kCatchUpLimit = 60s;
// Between the marks of a stream that trickles, each of which takes a round of the log.
constexpr Duration kMarkInterval = 1s;
// Says that a rank 0 has read on beyond the recording, so that no later one can be given the same.
constexpr InputMark kUnkept{.size = UINT64_MAX, .partial = true};

int unread_in(int stream) {
  int count = 0;
  ioctl(stream, FIONREAD, &count);
  return count;
}

std::string describe(const InputMark& mark) {
  return mark.terminal ? "a terminal" : fmt::format("{} bytes", mark.size);
}

std::string differs(const InputSource& source, const InputMark& earlier) {
  return fmt::format(
      "rank 0 reads its input, but this launcher's ({}) is not the one that an earlier world had "
      "({}); give every launcher the same input",
      describe({.size = source.size(), .terminal = source.is_terminal()}), describe(earlier));
}

constexpr const char* kUnknownInput =
    "rank 0 reads its input, but this launcher has none, and the one that was to run rank 0 never "
    "showed its own; give every launcher the same input";

// It leaves the error in the stream, for later worlds to find.
bool has_failed(int stream) {
  pollfd watched{stream};
  return poll(&watched, 1, 0) > 0 && (watched.revents & POLLERR) != 0;
}

std::string too_long() {
  return fmt::format(
      "cannot give rank 0 its input again: an earlier world read more from a pipe than could be "
      "kept, which is {} MiB at most; give it as a file",
      kMaxRecordedBytes >> 20);
}

}  // namespace

Input::Input(const InputSource& source, Descriptor file, const Plan& plan, SetName world)
    : own_file_(std::move(file)),
      source_(own_file_ ? own_source_ : source),
      dir_(plan.dir),
      is_the_jobs_(own_file_ || plan.has_the_jobs_input()),
      world_(std::move(world)),
      stop_(eventfd(0, EFD_CLOEXEC)),
      bell_(eventfd(0, EFD_CLOEXEC)) {}

Result<Input::Pointer> Input::open(const InputSource& source, Descriptor file, const Plan& plan,
                                   const SetName& world) {
  Pointer input(new Input(source, std::move(file), plan, world));
  std::array<int, 2> ends{};
  if (!input->stop_ || !input->bell_ || pipe2(ends.data(), O_CLOEXEC) != 0) {
    return fail_errno("make a pipe for input");
  }
  input->outlet_ = Descriptor(ends[0]);
  input->inlet_ = Descriptor(ends[1]);
  fcntl(ends[1], F_SETFL, O_NONBLOCK);
  input->thread_ = start_quiet_thread([self = input.get()] { self->run(); });
  return input;
}

void Input::Closer::operator()(Input* input) const {
  if (!input->own_file_ || !Errand<void>().try_start([input] { delete input; })) delete input;
}

Input::~Input() {
  eventfd_write(stop_.get(), 1);
  if (thread_.joinable()) thread_.join();
}

void Input::watch(Poller& poller) const {
  poller.add(bell_.get(), [this] {
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
  });
}

std::optional<std::string> Input::take_failure() {
  const std::lock_guard lock(mutex_);
  if (!refusal_ || unread_in(outlet_.get()) > 0) return std::nullopt;
  return std::exchange(refusal_, std::nullopt);
}

void Input::run() {
  direct_ = source_.reopen();
  if (!direct_) hand_over(outlet_);
  if (!agree_with_log()) return;
  if (!direct_) {
    // Only a whole input is followed by its end.
    if (feed_recorded() && feed_rest()) inlet_ = {};
    return;
  }
  // Most jobs have /dev/null, and their start need not wait for the log.
  if (source_.size() == 0 && !source_.is_terminal()) hand_over(direct_);
  if (log_all()) hand_over(direct_);
}

bool Input::agree_with_log() {
  const admin::GetStatus question{.world = world_.name};
  Result<admin::Status> status = admin::call(dir_, question, kCallLimit);
  for (; !status; status = admin::call(dir_, question, kCallLimit)) {
    if (!pause(kLongestPause)) return false;
  }
  logged_ = status->input;
  if (!logged_ && is_the_jobs_) return true;
  if (!logged_) {
    return await_size(1) && (source_.size() > 0 || source_.is_terminal() || refuse(kUnknownInput));
  }
  const InputMark earlier = *logged_;
  if (earlier.size == kUnkept.size) return refuse(too_long());
  if (!await_size(earlier.size)) return false;
  const uint64_t size = source_.size();
  if (source_.is_terminal() != earlier.terminal || size < earlier.size ||
      (size > earlier.size && !earlier.partial)) {
    return refuse(differs(source_, earlier));
  }
  const std::optional<InputMark> own = mark(earlier.size);
  return own && (own->digest == earlier.digest || refuse(differs(source_, earlier)));
}

bool Input::await_size(uint64_t size) const {
  for (Duration waited{}; waited < kCatchUpLimit && source_.may_grow() && source_.size() < size;
       waited += 10 * kShortestPause) {
    if (!pause(10 * kShortestPause)) return false;
  }
  return true;
}

std::optional<InputMark> Input::mark(uint64_t size) {
  if (world_.version == Version()) return InputMark{.size = size, .partial = true};  // never logged
  const Result<InputMark> mark = source_.mark(size, [this] { return pause({}); });
  if (mark) return *mark;
  std::ignore = refuse(mark.error().message);
  return std::nullopt;
}

bool Input::log_mark(const InputMark& mark) {
  const auto is_it = [&](const std::optional<InputMark>& other) {
    return other && other->fields() == mark.fields();
  };
  // In place, no later rank gets the input.
  if (is_it(logged_) || world_.version == Version()) return true;
  // An earlier rank 0 has had the end, and ours goes on.
  if (logged_ && !logged_->partial) return refuse(differs(source_, *logged_));
  const admin::Submit request{GiveInput{world_, mark}};
  for (Result<admin::Status> done = admin::call(dir_, request, kCallLimit);
       !done && done.error().status != PSET_ENDED;) {
    if (!pause(kLongestPause)) return false;
    // On slow disks a request that timed out may have been committed since.
    done = admin::call(dir_, admin::GetStatus{.world = world_.name}, kCallLimit);
    if (!done || !is_it(done->input)) done = admin::call(dir_, request, kCallLimit);
  }
  logged_ = mark;
  logged_at_ = current_time();
  return true;
}

bool Input::log_all() {
  const std::optional<InputMark> all = mark(source_.size());
  return all && log_mark(*all);
}

// Has the log cover so many bytes.
bool Input::cover(uint64_t size) {
  const uint64_t known = logged_ ? logged_->size : 0;
  if (size <= known) return true;
  while (source_.may_grow() && source_.size() < 2 * known &&
         current_time() < logged_at_ + kMarkInterval) {
    if (!pause(10 * kShortestPause)) return false;
  }
  return log_all();
}

bool Input::feed_recorded() {
  Duration idle = kShortestPause;
  for (uint64_t offset = 0;;) {
    const bool complete = !source_.may_grow();  // asked before the read, which then misses nothing
    const Result<std::string> piece = source_.read(offset);
    if (!piece) return refuse(piece.error().message);
    offset += piece->size();
    if (!cover(offset) || !give(*piece)) return false;
    idle = piece->empty() ? std::min(2 * idle, kLongestPause) : kShortestPause;
    if (piece->empty() && (complete || !pause(idle))) return complete;
  }
}

bool Input::feed_rest() {
  if (source_.kind() != InputSource::Kind::kStream) return log_all();
  if (!await(STDIN_FILENO, POLLIN)) return false;
  if (unread_in(STDIN_FILENO) == 0) {
    if (has_failed(STDIN_FILENO)) return refuse(std::string(kBrokenInput));
    const std::optional<InputMark> all = mark(source_.size());
    return all && log_mark({.size = all->size, .digest = all->digest, .partial = false});
  }
  if (!log_mark(kUnkept)) return false;
  while (await(STDIN_FILENO, POLLIN)) {
    std::string piece(std::max(unread_in(STDIN_FILENO), 1), '\0');
    const ssize_t count = read(STDIN_FILENO, piece.data(), piece.size());
    if (count < 0 && errno == EAGAIN) continue;
    if (count <= 0) return count == 0 || refuse(std::string(kBrokenInput));
    if (!give(std::string_view(piece).substr(0, count))) return false;
  }
  return false;
}

bool Input::give(std::string_view bytes) const {
  while (!bytes.empty() && await(inlet_.get(), POLLOUT)) {
    bytes.remove_prefix(std::max<ssize_t>(write(inlet_.get(), bytes.data(), bytes.size()), 0));
  }
  return bytes.empty();
}

// Most programs never read their input, and those must run on. So the rank is offered one blank
// and no end, and the job fails only if it takes that.
bool Input::refuse(std::string why) {
  if (!await(inlet_.get(), POLLOUT)) return false;
  const std::lock_guard lock(mutex_);
  if (give(" ")) refusal_ = std::move(why);
  hand_over(outlet_);
  return false;
}

void Input::hand_over(const Descriptor& file) {
  descriptor_ = file.get();
  eventfd_write(bell_.get(), 1);
}

bool Input::pause(Duration length) const {
  if (!is_ready()) ++steps_;
  bool stopped = false;
  Poller poller;
  poller.add(stop_.get(), [&] { stopped = true; });
  poller.run(length);
  return !stopped;
}

bool Input::await(int descriptor, int16_t events) const {
  std::array watched{pollfd{stop_.get(), POLLIN}, pollfd{descriptor, events}};
  while (poll(watched.data(), watched.size(), -1) < 0) continue;
  return watched[0].revents == 0;
}

}  // namespace pset::launch
