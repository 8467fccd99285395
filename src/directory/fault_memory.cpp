#include "directory/fault_memory.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

// A time far ahead is that of another coordinator's wall clock, and must not hold until this one's
// gets there.
bool is_within(Duration window, Duration time, Duration now) {
  return now < time + window && time < now + window;
}

}  // namespace

bool CrashBar::allows(NodeId node) const {
  return !allows_none() && std::ranges::count(tried, node) == 0;
}

void FaultMemory::departed(ProcessId process, const ProcessRecord& record, Cause cause,
                           Duration time, bool may_bar) {
  if (cause == Cause::kNodeSilent || cause == Cause::kNodeDead || cause == Cause::kNodeRebooted) {
    nodes_[record.node].lost = time;
  }
  const bool crash = cause == Cause::kCrashed || cause == Cause::kMissedMeeting;
  if (record.spare || !(crash || cause == Cause::kFrozen || cause == Cause::kMissing)) return;
  if (crash && may_bar) crashed(process, record.node, time);
  const auto past = nodes_.find(record.node);
  if (past != nodes_.end() && time < past->second.enlisted + kFlapWindow) {
    past->second.failed_spare = time;
  }
}

void FaultMemory::crashed(ProcessId process, NodeId node, Duration time) {
  // They are kept for an extra window, since the next coordinator's wall clock may be behind.
  if (!crashes_.empty() && crashes_.front().time + 3 * kCrashWindow < time) {
    forget_crashes_before(time - 2 * kCrashWindow);
  }
  uint32_t& last = last_crash_[process];
  const Crash crash{time, node, last};
  if (crashes_.empty() || crashes_.back() != crash) crashes_.push_back(crash);
  last = crashes_.size();
}

void FaultMemory::forget_crashes_before(Duration time) {
  uint32_t forgotten = 0;
  for (; !crashes_.empty() && crashes_.front().time < time; ++forgotten) crashes_.pop_front();
  for (Crash& crash : crashes_) crash.earlier -= std::min(crash.earlier, forgotten);
  std::exchange(last_crash_, {}).for_each([&](ProcessId process, uint32_t last) {
    if (last > forgotten) last_crash_[process] = last - forgotten;
  });
}

void FaultMemory::succeeded(ProcessId predecessor, ProcessId successor) {
  if (const uint32_t last = last_crash_.get(predecessor); last != 0) last_crash_[successor] = last;
}

std::optional<CrashBar> FaultMemory::bar(ProcessId former, Duration now) const {
  CrashBar bar{};
  size_t count = 0;
  for (uint32_t number = last_crash_.get(former); number != 0 && bar.tried.size() < kMaxCrashes;) {
    const Crash& crash = crashes_[number - 1];
    if (!is_within(kCrashWindow, crash.time, now)) break;
    const bool new_node = bar.allows(crash.node);
    if (new_node) bar.tried.push_back(crash.node);
    if (++count == kMaxCrashes || new_node) bar.until = crash.time + kCrashWindow;
    number = crash.earlier;
  }
  return count < kMaxCrashes ? std::nullopt : std::optional(std::move(bar));
}

bool FaultMemory::valid() const {
  uint32_t before = 0;
  bool sound =
      std::ranges::all_of(crashes_, [&](Crash crash) { return crash.earlier <= before++; });
  last_crash_.for_each([&](ProcessId, uint32_t last) { sound = sound && last <= crashes_.size(); });
  return sound;
}

Doubt FaultMemory::doubt(NodeId node, Duration now) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return {};
  const NodePast& past = found->second;
  if (is_within(kFlapWindow, past.failed_spare, now))
    return {Doubt::Reason::kFailedSpare, past.failed_spare};
  return is_within(kFlapWindow, past.lost, now) ? Doubt{Doubt::Reason::kSilence} : Doubt();
}

}  // namespace pset
