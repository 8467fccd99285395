#include "flush/schedule.hpp"

#include <algorithm>

namespace pset::flush {
namespace {

// The pause between two tries is this share of the time for which flushes have failed.
constexpr int kPauseDivisor = 4;

// Any node can write a rejection.
bool could_pay(const FlushState& log, const Launcher& launcher) {
  const auto holds = [&](const KeptCommit& commit) {
    return !launcher.ranks_of(commit.id).empty();
  };
  return log.must_flush_rejection() || (log.unflushed && holds(*log.unflushed)) ||
         (log.open && holds(log.open->commit));
}

}  // namespace

std::variant<std::monostate, Occasion, FlushGivenUp> Schedule::step(const Facts& facts,
                                                                    const Launcher& launcher) {
  follow(facts, launcher);
  const FlushState& log = facts.log;
  if (log.open && replaces(facts, *log.open, launcher)) return Occasion::kUrgent;
  if (log.open || !(log.unflushed || log.must_flush_rejection())) return {};
  const bool is_hopeless =
      log.failure && has_tried(log) &&
      (log.failure->is_lasting || facts.now - failing_since_.value_or(facts.now) >= limit_);
  // No flush can begin during a resume, which only an older release began with a debt.
  if (is_awaited() && (is_hopeless || log.is_resuming())) return FlushGivenUp();
  if (log.is_resuming()) return {};
  const Occasion occasion = urgency_ == Urgency::kRoutine ? Occasion::kRoutine : Occasion::kUrgent;
  if (asked_ && log.has_flushed(asked_->first, asked_->second) == false) return occasion;
  if (urgency_ == Urgency::kAwaited && !owes_) return {};
  const bool is_due = !owes_ || has_tried(log) || (log.failure && urgency_ == Urgency::kRoutine)
                          ? facts.now - flushed_at_ >= retry_pause(log)
                          : urgency_ != Urgency::kRoutine || is_routine_due(facts);
  if (is_due) return occasion;
  return {};
}

void Schedule::follow(const Facts& facts, const Launcher& launcher) {
  const FlushState& log = facts.log;
  if (std::exchange(serial_, log.serial) != log.serial) {
    began_at_ = flushed_at_ = facts.now;
    slowest_before_ = slowest_;
  }
  if (log.open) {
    flushed_at_ = facts.now;
    slowest_ = std::max(slowest_, facts.now - began_at_);
  }
  if (log.unflushed && std::exchange(commit_, log.unflushed->id) != log.unflushed->id)
    committed_at_ = facts.now;
  if (facts.does_world_run) world_seen_at_ = facts.now;

  const Urgency before = std::exchange(urgency_, urgency_of(facts, launcher));
  if (urgency_ > before) tries_after_ = log.serial - (log.open ? 1 : 0);
  // The folder may have been mended since the debt was given up, so the last chance is taken too.
  const bool is_last_chance =
      urgency_ == Urgency::kAwaited && (launcher.is_leaving || facts.has_job_ended);
  owes_ =
      log.owes() || (is_last_chance && log.given_up_by && !log.is_resuming() && !has_tried(log));
  if (urgency_ == Urgency::kRoutine || !log.failure) {
    failing_since_.reset();
  } else if (!failing_since_ && log.failure->serial > tries_after_) {
    failing_since_ = facts.now;
  }
}

Schedule::Urgency Schedule::urgency_of(const Facts& facts, const Launcher& launcher) const {
  const FlushState& log = facts.log;
  const bool takes_copies_along =
      (launcher.is_in_danger || launcher.is_leaving) && could_pay(log, launcher);
  // A resume gives up what is in memory.
  if (facts.has_job_ended || launcher.is_resuming || (launcher.is_leaving && takes_copies_along))
    return Urgency::kAwaited;
  const bool is_in_danger =
      takes_copies_along || facts.lacks_ranks || facts.now - world_seen_at_ >= kLongStandstill ||
      log.must_flush_rejection() ||
      (log.unflushed && log.flushed < hurried_ && hurried_ <= log.unflushed->id);
  return is_in_danger ? Urgency::kInDanger : Urgency::kRoutine;
}

// A handler seals after the signal, and the time before SIGKILL may not do for two flushes. While
// ranks run this happens only once, or a program that goes on sealing would get none.
bool Schedule::replaces(const Facts& facts, const OpenFlush& open, const Launcher& launcher) {
  if (!launcher.is_in_danger || !facts.log.may_replace_flush() ||
      launcher.ranks_of(commit_).empty())
    return false;
  const Duration age = facts.now - began_at_;
  const Duration little = slowest_before_ / kLittleDivisor;
  const bool is_young = age <= std::max(kYoungFlush, little);
  const bool is_nearly_done =
      (!is_young && std::chrono::abs(slowest_before_ - age) <= little) ||
      open.commit.ranks - open.written.count() <= open.commit.ranks / kLittleDivisor;
  if (launcher.is_leaving && !is_nearly_done) return true;
  if (!is_young || replaced_.value_or(open.name.serial) != open.name.serial) return false;
  replaced_ = open.name.serial;
  return true;
}

// Whether a flush of the present debt has failed since the urgency last rose.
bool Schedule::has_tried(const FlushState& log) const {
  return log.failure && log.failure->serial > tries_after_ &&
         log.failure->id == log.unflushed.value_or(KeptCommit()).id;
}

// A world that waits to resume needs a gap between flushes, which it gets once the debt is given
// up.
Duration Schedule::retry_pause(const FlushState& log) const {
  Duration pause = every_;
  if (!owes_ || (urgency_ != Urgency::kRoutine && log.failure && log.failure->is_lasting)) {
    pause = kLongestRetryPause;
  } else if (failing_since_) {
    pause = std::min(every_, (flushed_at_ - *failing_since_) / kPauseDivisor);
  }
  return std::clamp(pause, kShortestRetryPause, kLongestRetryPause);
}

// The first commit shows a bad folder early. A fresh commit is worth more than an old one.
bool Schedule::is_routine_due(const Facts& facts) const {
  const FlushState& log = facts.log;
  // A job that outlives the end by as much again has been given more time.
  const bool is_near_the_end =
      facts.time_left &&
      std::chrono::abs(*facts.time_left) <= std::max(kLastFlushes * slowest_, kShortestLastStretch);
  return log.flushed == CheckpointId() || (log.trial && log.trial->is_passed) ||
         committed_at_ - flushed_at_ >= every_ || facts.now - committed_at_ >= every_ ||
         is_near_the_end;
}

}  // namespace pset::flush
