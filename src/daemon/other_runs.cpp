#include "daemon/other_runs.hpp"

#include <algorithm>

#include "base/address.hpp"

namespace pset {
namespace {

// Longer than the other run's elections.
constexpr Duration kOutrunTime = std::chrono::seconds(10);

const Beat* beat_in(const Message& message) {
  const auto* down = std::get_if<Down>(&message.body);
  return down != nullptr ? std::get_if<Beat>(&down->wave->question) : nullptr;
}

// A first entry counts as committed on sight, so it shows nothing.
bool shows_a_run_at_work(const Message& message) {
  const Beat* beat = beat_in(message);
  return beat != nullptr && beat->log.commit > Index(1);
}

}  // namespace

bool OtherRuns::is_unsure(Time now, const Node& node) {
  if (was_readable_ || seen_at_work_ || node.job() == JobId()) return false;
  seen_at_work_ = node.in_touch(now) && !heard_of_its_end_;
  return !seen_at_work_;
}

Result<> OtherRuns::check_end(Time now, const Node& node) {
  was_empty_ = was_empty_ || node.job() == JobId();
  if (!was_empty_ || was_readable_ || seen_before_its_end_) return {};
  if (!node.directory().ended()) {
    // A daemon without a seat hears no beats.
    seen_before_its_end_ =
        std::exchange(caught_up_, false) && !node.is_replaying() && !node.status(now).self;
    return {};
  }
  seen_before_its_end_ = node.status(now).good_standing;
  if (seen_before_its_end_) return {};
  left_.push_back(node.job());
  return fail(PSET_SUPERSEDED,
              "job {:016x} ended before this daemon had a part in it, so it starts again empty",
              node.job().value);
}

// A new link first brings what has waited for it, which may be from before this daemon's start.
bool OtherRuns::is_past_backlog(Time now, Address from, const Node& node) {
  const Time first = first_beats_.try_emplace(from, now).first->second;
  return now - first >= node.settings().beat_interval() / 2;
}

Result<bool> OtherRuns::admit(Time now, Address from, const Message& message, const Node& node) {
  const Beat* beat = beat_in(message);
  const bool undecided = !was_readable_ && !seen_before_its_end_;
  const bool timely = beat != nullptr && undecided && is_past_backlog(now, from, node);
  // An empty daemon takes the log of whoever answers first, so one that is outrun must not answer.
  // Nor may one that has yet to find out whether its log has an end.
  if (message.job == JobId()) {
    return (now >= outrun_until_ && !node.is_replaying()) || node.in_touch(now);
  }
  if (message.job == node.job()) {
    // A daemon without a seat hears no coordinator.
    const auto* pulled = std::get_if<Pulled>(&message.body);
    if (pulled != nullptr && pulled->in_touch) {
      seen_at_work_ = seen_at_work_ || !heard_of_its_end_;
      caught_up_ = caught_up_ || !pulled->more;
    }
    if (beat != nullptr && beat->bulletin.ended_by != Index()) {
      heard_of_its_end_ = true;
    } else if (timely) {
      seen_before_its_end_ = true;
    }
    return true;
  }
  if (node.job() == JobId()) {
    const auto* pong = std::get_if<Pong>(&message.body);
    return (pong != nullptr && pong->ended) || std::ranges::count(left_, message.job) == 0;
  }

  if (shows_a_run_at_work(message) && !node.in_touch(now)) {
    outrun_until_ = now + kOutrunTime;
    // Nothing rests on a log that was only copied from some peer, or that has only its first entry.
    const NodeStatus status = node.status(now);
    if (status.last == Index(1) || !(status.good_standing || was_readable_)) {
      left_.push_back(node.job());
      return fail(
          PSET_SUPERSEDED,
          "job {:016x} runs on these hosts, so this daemon leaves job {:016x} and starts again",
          message.job.value, node.job().value);
    }
  }
  logger_.complain(
      now, "ignored the daemon at " + to_string(from),
      fmt::format(
          "it has job {:016x} and this one has {:016x}, from another pset init under the same name "
          "and hosts; stop the daemons of the run that is over, and remove their directories",
          message.job.value, node.job().value));
  return false;
}

}  // namespace pset
