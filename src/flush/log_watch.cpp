#include "flush/log_watch.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>

#include "keep/settings.hpp"
#include "local/admin_socket.hpp"
#include "local/job_note.hpp"
#include "wire/stream.hpp"

namespace pset::flush {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kShortestPause{2};
constexpr milliseconds kPauseAfterFailure{50};

Result<flush_news::Answer> ask(const std::filesystem::path& dir,
                               const flush_news::Question& question, int cancel) {
  return connect_to_job(dir, admin::kSocketName, JobClaim::from_environment(), Intent::kLook)
      .and_then([&](Descriptor socket) {
        return admin::exchange(std::move(socket), dir, flush_news::kBanner, encode(question),
                               flush_news::kLongestWait + keep::kCallLimit, cancel);
      })
      .and_then([](const std::string& bytes) { return decode<flush_news::Answer>(bytes); });
}

Descriptor make_bell() { return Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)); }

}  // namespace

LogWatch::Follower::Follower(LogWatch& watch, std::string world)
    : watch_(watch), name_(std::move(world)), bell_(make_bell()) {
  {
    const std::lock_guard lock(watch_.mutex_);
    watch_.followers_.push_back(this);
  }
  refresh();
}

LogWatch::Follower::~Follower() {
  const std::lock_guard lock(watch_.mutex_);
  watch_.followers_.remove(this);
}

std::optional<LogWatch::Look> LogWatch::Follower::look() const {
  const std::lock_guard lock(watch_.mutex_);
  if (!watch_.job_ || !world_) return std::nullopt;
  return Look{watch_.asked_at_, watch_.job_, world_};
}

void LogWatch::Follower::refresh() {
  const std::lock_guard lock(watch_.mutex_);
  refreshed_at_ = current_time();
  eventfd_write(watch_.bell_.get(), 1);
}

LogWatch::LogWatch(std::filesystem::path dir) : dir_(std::move(dir)), bell_(make_bell()) {
  threads_.spawn([this] { run(); });
}

LogWatch::~LogWatch() {
  threads_.stop();
  eventfd_write(bell_.get(), 1);
}

void LogWatch::run() {
  std::array watched{pollfd{threads_.stop_descriptor(), POLLIN}, pollfd{bell_.get(), POLLIN}};
  while (true) {
    const flush_news::Question question = next_question();
    if (poll(watched.data(), 1, 0) > 0) return;
    if (question.seen.empty()) {
      poll(watched.data(), watched.size(), -1);
      continue;
    }
    Result<flush_news::Answer> answer = ask(dir_, question, question.waits ? bell_.get() : -1);
    const bool is_cancelled = !answer && answer.error().status == PSET_SUPERSEDED;
    const milliseconds pause = is_cancelled ? milliseconds() : take(std::move(answer));
    poll(watched.data(), 1, static_cast<int>(pause.count()));
  }
}

flush_news::Question LogWatch::next_question() {
  const std::lock_guard lock(mutex_);
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
  asking_since_ = current_time();
  flush_news::Question question{.has_seen_end = job_ && job_->has_ended, .waits = true};
  for (const Follower* follower : followers_) {
    const auto seen = follower->world_ ? std::optional(follower->world_->changed_at) : std::nullopt;
    // The last follower of a world may still be going when the next one comes.
    const auto entry = question.seen.emplace(follower->name_, seen).first;
    if (entry->second != seen) entry->second.reset();
    if (follower->refreshed_at_) question.waits = false;
  }
  return question;
}

// After a daemon's restart or a forced recovery, an entry's index may stand for another state.
milliseconds LogWatch::take(Result<flush_news::Answer> answer) {
  const std::lock_guard lock(mutex_);
  if (!answer || !answer->job.in_touch || !answer->job.self) {
    job_.reset();
    for (Follower* follower : followers_) follower->world_.reset();
    return kPauseAfterFailure;
  }
  const bool has_just_ended = answer->job.has_ended && !(job_ && job_->has_ended);
  job_ = std::make_shared<flush_news::Job>(std::move(answer->job));
  asked_at_ = asking_since_;
  size_t claims = 0;
  for (Follower* follower : followers_) {
    const auto changed = answer->changed.find(follower->name_);
    const bool has_changed = changed != answer->changed.end();
    if (has_changed) {
      follower->world_ = std::make_shared<flush_news::World>(changed->second);
      claims = std::max(claims, changed->second.flush.writers().size());
    }
    const bool is_refreshed = follower->refreshed_at_ && *follower->refreshed_at_ <= asked_at_;
    if (is_refreshed) follower->refreshed_at_.reset();
    if (has_changed || is_refreshed || has_just_ended) eventfd_write(follower->bell(), 1);
  }
  // A large flush has a long state, and lasts for minutes.
  return kShortestPause + milliseconds(claims);
}

}  // namespace pset::flush
