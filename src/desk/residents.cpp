#include "desk/residents.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

// A daemon that is starved of CPU runs seldom. It has waited long enough for its processes to come
// back if it has looked this often in their timeout, since each look gave them a turn too.
constexpr int kLooksForAReturn = 5;
// No single stall of the daemon, which its processes may have shared, uses up much of a timeout.
constexpr int kStepsInATimeout = 8;

}  // namespace

void Residents::expect(ConnectionId from, RequestId request) {
  expected_[request] = from;
  kernel_.tie(request, from);
}

void Residents::claim(ConnectionId from, ProcessId process) {
  if (!live_.contains(process) && node_.directory().process(process)) return;
  Resident& resident = residents_[process];
  resident.owner = from;
  pulsed_.insert(from);
  if (!live_.contains(process)) return;
  kernel_.tie(resident.attach, from);
  kernel_.lives_in(process, from);
}

void Residents::release(ConnectionId from, ProcessId process) {
  const bool unclaimed = owns(ConnectionId(), process);
  if (unclaimed || owns(from, process)) see_die(process, from);
}

// The process's own library sees this, and says it again for as long as it is true. But it counts
// on through a hold, and through a time without a majority.
void Residents::hung(Time now, ConnectionId from, ProcessId process) {
  if (!owns(from, process) || watch_ - excused_at_ < node_.settings().process_timeout) return;
  report_hang(now, process, Cause::kFrozen);
}

void Residents::report_hang(Time now, ProcessId process, Cause cause) {
  if (std::exchange(residents_.at(process).hung_in, node_.spell()) == node_.spell()) return;
  node_.report(now, {process, cause});
}

void Residents::pulse(ConnectionId from) {
  pulsed_.insert(from);
  std::erase_if(reports_, [&](const auto& item) {
    return item.second.cause == Cause::kFrozen && owns(from, item.first);
  });
}

void Residents::closed(ConnectionId connection) {
  pulses_.erase(connection);
  pulsed_.erase(connection);
  for (const auto& [process, resident] : residents_) {
    if (resident.owner == connection) see_die(process, connection);
  }
  for (auto& [request, owner] : expected_) {
    if (owner == connection) owner = ConnectionId();
  }
}

// The node may have lost its seat since the change, or by the same entry.
void Residents::absorb(const Change& change) {
  const auto is_own = [&](NodeId seat) { return node_.is_own(seat); };
  for (const Attached& attached : change.attached.rows_on(is_own)) admit(attached);
  for (const Outcome& outcome : change.outcomes) expected_.erase(outcome.request);
  for (const Departed& departed : change.departed) {
    for (const ProcessId process : departed.among(live_)) forget(process);
  }
  if (change.hold) note_hold();
}

void Residents::restore(Index after, const Attachments& live) {
  std::set<ProcessId> gone = live_;
  const auto is_own = [&](NodeId seat) { return node_.is_own(seat); };
  for (const Attached& attached : live.rows_on(is_own)) {
    if (gone.erase(attached.process) == 0) admit(attached);
  }
  for (const ProcessId process : gone) forget(process);
  if (node_.directory().last_hold() > after) note_hold();
}

// Silence is counted afresh after a release, and what the hold excused is said again.
void Residents::note_hold() {
  deserted_for_.reset();
  excused_at_ = watch_;
  for (auto& [process, resident] : residents_) {
    resident.heard = watch_;
    resident.hung_in = {};
    resident.overdue = {};
  }
  for (auto& [process, report] : reports_) report.sent_in = {};
}

// One that has not come back counts as crashed, which no hold excuses. But it may only be stopped,
// under a hold that was among the entries which this daemon lacked.
void Residents::confirm(Ticket ticket) {
  if (!std::exchange(awaits_answer_, false)) return;
  for (const auto& [process, resident] : residents_) {
    if (resident.owner != ConnectionId() || resident.overdue == Ticket()) continue;
    if (resident.overdue <= ticket) report(process, Cause::kCrashed);
    awaits_answer_ |= resident.overdue > ticket;
  }
}

// A daemon that never catches up gets no such answer, and would keep its dead for good. So after a
// second timeout it calls them missing, which the coordinator ignores during a hold.
void Residents::report_missing(Time now) {
  if (!awaits_answer_) return;
  for (const auto& [process, resident] : residents_) {
    const bool missing = resident.overdue != Ticket() && !reports_.contains(process);
    if (missing && watch_ - resident.heard >= 2 * node_.settings().process_timeout)
      report_hang(now, process, Cause::kMissing);
  }
}

void Residents::admit(const Attached& attached) {
  live_.insert(attached.process);
  Resident& resident = residents_[attached.process];
  resident.heard = watch_;
  resident.attach = attached.request;
  resident.came_as_spare = attached.spare;
  if (const auto expected = expected_.extract(attached.request)) {
    // What is known of that id is of a process from lost commits.
    reports_.erase(attached.process);
    resident.owner = expected.mapped();
    if (resident.owner == ConnectionId()) report(attached.process, Cause::kCrashed);
  } else if (resident.owner != ConnectionId()) {
    kernel_.tie(resident.attach, resident.owner);
  } else if (is_of_another_boot(attached.process)) {
    report(attached.process, Cause::kNodeRebooted);
  } else {
    look_at_ = Time();
  }
  kernel_.lives_in(attached.process, resident.owner);
}

bool Residents::is_of_another_boot(ProcessId process) const {
  const BootId boot = node_.directory().boot_of(process);
  return boot != BootId() && kernel_.boot != BootId() && boot != kernel_.boot;
}

void Residents::forget(ProcessId process) {
  live_.erase(process);
  residents_.erase(process);
  reports_.erase(process);
}

void Residents::flush(Time now) {
  if (now >= look_at_) look_for_unclaimed(now);
  const bool counting = advance_watch(now);
  // Only now, since a sign of life may have come at the very end of that step.
  for (const ConnectionId connection : std::exchange(pulsed_, {})) pulses_[connection] = watch_;
  if (counting) judge_silence(now);
  for (auto& [process, report] : reports_) {
    if (!is_due(process, report)) continue;
    node_.report(now, {process, report.cause});
    report.sent_in = node_.spell();
  }
}

bool Residents::is_due(ProcessId process, const Report& report) const {
  return report.sent_in != node_.spell() && live_.contains(process);
}

Time Residents::deadline() const {
  for (const auto& [process, report] : reports_) {
    if (is_due(process, report)) return {};
  }
  const bool counting =
      !live_.empty() || (deserted_for_ && *deserted_for_ < node_.settings().process_timeout);
  return counting && last_flush_ != kNever ? last_flush_ + longest_step() : kNever;
}

size_t Residents::unclaimed() const {
  return std::ranges::count_if(live_, [&](ProcessId process) {
    return owns(ConnectionId(), process) && !reports_.contains(process);
  });
}

bool Residents::awaits_any() const {
  return std::ranges::any_of(residents_, [&](const auto& item) {
    return item.second.owner == ConnectionId() && !reports_.contains(item.first);
  });
}

// One that is frozen may yet be killed before it comes back, so the looking goes on.
void Residents::look_for_unclaimed(Time now) {
  look_at_ = kNever;
  for (const auto& [process, resident] : residents_) {
    if (resident.owner != ConnectionId() || reports_.contains(process)) continue;
    if (kernel_.is_gone(resident.attach)) {
      report(process, Cause::kCrashed);
    } else {
      look_at_ = now + node_.settings().beat_interval();
    }
  }
}

// Beats or a deadline wake the daemon. A longer gap means that it was stopped, and its processes
// may have been too.
Duration Residents::longest_step() const {
  const Settings& settings = node_.settings();
  return std::min(2 * settings.beat_interval(), settings.process_timeout / kStepsInATimeout);
}

bool Residents::advance_watch(Time now) {
  const Time last = std::exchange(last_flush_, now);
  const bool held = node_.directory().held();
  // An outage ends the lease, and so stops launched ranks, well before the node is out of touch.
  const bool is_cut_off =
      !node_.in_touch(now) || (node_.lease().until <= now && !node_.status(now).coordinator);
  if (held || is_cut_off) excused_at_ = watch_;
  if (last > now || held) return false;
  if (deserted_for_) {
    *deserted_for_ += std::min(now - last, node_.settings().process_timeout / kLooksForAReturn);
  }
  if (live_.empty() || is_cut_off) return false;
  watch_ += std::min(now - last, longest_step());
  return true;
}

// Until it has applied its own admission, the daemon may have yet to learn of a hold.
bool Residents::is_deserted(Time now) const {
  return deserted_for_ >= node_.settings().process_timeout && !node_.is_replaying() &&
         node_.status(now).good_standing;
}

void Residents::judge_silence(Time now) {
  const Duration timeout = node_.settings().process_timeout;
  if (watch_ - judged_ < timeout / 32) return;
  judged_ = watch_;
  const bool deserted = is_deserted(now);
  Ticket ask;
  for (auto& [process, resident] : residents_) {
    if (resident.owner == ConnectionId()) {
      if (resident.overdue != Ticket() || !(deserted || watch_ - resident.heard >= timeout))
        continue;
      if (ask == Ticket()) ask = node_.ask_latest(now);
      resident.overdue = ask;
      awaits_answer_ = true;
      continue;
    }
    if (watch_ - resident.heard < timeout) continue;
    const auto pulse = pulses_.find(resident.owner);
    if (pulse != pulses_.end()) resident.heard = std::max(resident.heard, pulse->second);
    if (watch_ - resident.heard < timeout || reports_.contains(process)) continue;
    if (kernel_.is_debugged(resident.owner)) {
      resident.heard = watch_;
    } else {
      report(process, Cause::kFrozen);
    }
  }
}

// A death outranks a freeze, which may pass.
void Residents::report(ProcessId process, Cause cause) {
  Report& last = reports_.try_emplace(process, Report{cause}).first->second;
  if (last.cause == Cause::kFrozen && cause != Cause::kFrozen) last = {cause};
}

void Residents::see_die(ProcessId process, ConnectionId connection) {
  if (residents_.at(process).came_as_spare)
    last_read_.try_emplace(process, kernel_.reached(connection));
  report(process, Cause::kCrashed);
}

Index Residents::last_read(ProcessId process) const {
  const auto found = last_read_.find(process);
  return found == last_read_.end() ? Index() : found->second;
}

bool Residents::owns(ConnectionId connection, ProcessId process) const {
  const auto found = residents_.find(process);
  return found != residents_.end() && found->second.owner == connection;
}

}  // namespace pset
