#include "daemon/other_runs.hpp"

#include <algorithm>

#include "base/address.hpp"

namespace pset {
namespace {

// A census is for a job that its founder has no log of yet.
JobId job_of(const Message& message) {
  const auto* down = std::get_if<Down>(&message.body);
  const auto* census = down != nullptr ? std::get_if<Census>(&down->wave->question) : nullptr;
  return census != nullptr ? census->job : message.job;
}

const Beat* beat_in(const Message& message) {
  const auto* down = std::get_if<Down>(&message.body);
  return down != nullptr ? std::get_if<Beat>(&down->wave->question) : nullptr;
}

// A first entry counts as committed on sight, so it shows nothing.
bool shows_a_run_at_work(const Message& message) {
  const Beat* beat = beat_in(message);
  return beat != nullptr && beat->log.commit > Index(1);
}

// That run may be waiting for this very daemon, and no other can get a majority beside it.
bool shows_a_majority(const Message& message) {
  const auto* down = std::get_if<Down>(&message.body);
  const auto* shortfall = down != nullptr ? std::get_if<Shortfall>(&down->wave->question) : nullptr;
  return shortfall != nullptr && shortfall->has_majority;
}

// Whether the sender's run has a quorum, or could get one. If not, it may be no more than a folder
// that was missed when the others were removed.
bool shows_a_future(const Message& message) {
  if (const auto* pulled = std::get_if<Pulled>(&message.body)) return pulled->in_touch;
  const auto* down = std::get_if<Down>(&message.body);
  if (down == nullptr || std::holds_alternative<PreVote>(down->wave->question)) return false;
  return !std::holds_alternative<Shortfall>(down->wave->question) || shows_a_majority(message);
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
  if (!node.directory().concluded()) {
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
  if (node.job() == JobId() && shows_a_future(message)) viable_.insert(job_of(message));
  // A daemon that has yet to find out whether its log has an end must not give it to an empty one.
  if (message.job == JobId()) return !node.is_replaying() || node.in_touch(now);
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
    if (pong != nullptr && pong->ended) return true;
    if (std::ranges::count(left_, message.job) != 0) return false;
    if (!std::holds_alternative<Pulled>(message.body) || viable_.contains(message.job)) return true;
    logger_.complain(
        now, "took no log from the daemon at " + to_string(from),
        fmt::format("no majority of the daemons has shown its job {:016x}; if that run is over, "
                    "stop that daemon and remove its directory",
                    message.job.value));
    return false;
  }

  if ((shows_a_run_at_work(message) || shows_a_majority(message)) && !node.in_touch(now)) {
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
