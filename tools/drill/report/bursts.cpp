#include "report/bursts.hpp"

namespace pset::drill {
namespace {

// A daemon that is sampled may be this far behind the coordinator.
constexpr Nanos kSampleLag = std::chrono::milliseconds(20);

struct Trigger {
  Nanos began{};
  Nanos time{};
  uint32_t occurrence = 0;
  Nanos last_victim{};  // when the occurrence's last strike began, not counting its reliefs
};

std::vector<Trigger> find_triggers(const Evidence& evidence) {
  std::map<uint32_t, Nanos> publish_calls;
  for (const Proposal& proposal : evidence.history.proposals) {
    if (proposal.occurrence) publish_calls.try_emplace(*proposal.occurrence, proposal.time);
  }
  std::map<uint32_t, Nanos> last_victims;
  for (const Strike& strike : evidence.history.strikes) {
    Nanos& last = last_victims[strike.occurrence];
    if (!strike.relief) last = std::max(last, strike.began);
  }
  std::vector<Trigger> triggers;
  for (const Strike& strike : evidence.history.strikes) {
    if (strike.action == Action::kStorm) continue;
    const auto call = publish_calls.find(strike.occurrence);
    triggers.push_back({strike.began, call != publish_calls.end() ? call->second : strike.time,
                        strike.occurrence, last_victims[strike.occurrence]});
  }
  std::ranges::stable_sort(triggers, {}, &Trigger::began);
  return triggers;
}

// When the trouble began for which a process was, or is yet to be, taken out at `time`.
std::optional<Nanos> trouble_since(const Evidence& evidence, const Life& life, Nanos time) {
  const Timeline::Slot& slot = evidence.timeline.slot(life.slot);
  std::optional<Period> last;
  for (const Periods* periods :
       {&slot.dead, &slot.frozen, &evidence.timeline.node_of(life.slot).away}) {
    const auto period = periods->last_by(time);
    if (!period || period->from < life.asked) continue;
    if (!last || std::min(period->until, time) > std::min(last->until, time)) last = period;
  }
  return last && last->until + kCatchUpLimit > time ? std::optional(last->from) : std::nullopt;
}

// The times at which a repair or a publish was still to come.
Periods find_pending(const Evidence& evidence) {
  std::vector<Period> pending;
  for (const Removal& removal : evidence.removals) {
    const Life* life = evidence.life(removal.id);
    const Nanos seen = evidence.first_seen(removal.epoch);
    const auto since = life != nullptr ? trouble_since(evidence, *life, seen) : std::nullopt;
    if (since) pending.push_back({*since, seen});
  }
  for (uint32_t set = 0; set < evidence.versions.size(); ++set) {
    if (evidence.job.sets[set].kind > SetKind::kSample || evidence.versions[set].empty()) continue;
    for (const uint32_t id : evidence.versions[set].rbegin()->second.list()) {
      const Life* life = evidence.life(id);
      const auto death = life != nullptr ? evidence.timeline.slot(life->slot).dead.last_by(kForever)
                                         : std::nullopt;
      if (death && death->from >= life->asked) pending.push_back({death->from, kForever});
    }
  }
  for (const auto& [id, attempts] : evidence.proposals) {
    if (attempts.proposal->occurrence && attempts.succeeded()) {
      pending.push_back({attempts.proposal->time, attempts.last->end});
    }
  }
  std::ranges::sort(pending, {}, &Period::from);
  Periods merged;
  for (const Period& period : pending) merged.add(period);
  return merged;
}

class Settling {
 public:
  explicit Settling(const Evidence& evidence)
      : evidence_(evidence), pending_(find_pending(evidence)) {
    for (uint32_t set = 0; set < evidence.versions.size(); ++set) {
      if (evidence.job.sets[set].kind > SetKind::kSample) continue;
      for (const auto& [version, known] : evidence.versions[set]) {
        if (!known.by_load) epochs_.insert(known.epoch);
      }
    }
  }

  // Fills in how far the job had come just before the burst's end.
  void measure(Burst& burst) const {
    const Nanos time = burst.end - Nanos(1);
    burst.viewed = burst.rebuilt = std::nullopt;
    burst.rebuild_overdue = false;
    burst.has_majority = evidence_.timeline.has_majority(time);
    if (!burst.has_majority || pending_.covers(time, time)) return;
    const uint64_t epoch = final_epoch(time);
    burst.viewed = time_viewed(epoch, time);
    for (const uint32_t set : evidence_.job.groups) measure_rebuild(set, epoch, time, burst);
  }

  void count(Burst& burst) const {
    const uint64_t before = evidence_.epoch_by(burst.first);
    const uint64_t after = evidence_.epoch_by(burst.end);
    for (uint32_t set = 0; set < evidence_.versions.size(); ++set) {
      const SetKind kind = evidence_.job.sets[set].kind;
      if (kind != SetKind::kShare && kind != SetKind::kUnion) continue;
      const auto is_new = [&](const auto& entry) {
        const uint64_t epoch = entry.second.epoch;
        return epoch > before && epoch <= after && epochs_.contains(epoch);
      };
      burst.versions = std::max<uint32_t>(burst.versions,
                                          std::ranges::count_if(evidence_.versions[set], is_new));
    }
    const Nanos settled = burst.settled() ? std::max({burst.last, burst.viewed.value_or(Nanos{}),
                                                      burst.rebuilt.value_or(Nanos{})})
                                          : burst.end;
    burst.rounds =
        rounds_between(burst.first, std::min(settled + kSampleLag, burst.end), burst.end);
  }

 private:
  // The last epoch by then that the background load did not make.
  [[nodiscard]] uint64_t final_epoch(Nanos time) const {
    const auto after = epochs_.upper_bound(evidence_.epoch_by(time));
    return after == epochs_.begin() ? 1 : *std::prev(after);
  }

  // The end of the last of the calls, by `time`, with which each of `waiting` got what it waited
  // for; nothing if some did not. A call from before a slot's process began is its predecessor's.
  template <class Calls, class Counts>
  std::optional<Nanos> slowest(std::vector<bool> waiting, const Calls& calls, Nanos time,
                               Counts counts) const {
    size_t left = std::ranges::count(waiting, true);
    Nanos last{};
    for (auto next = calls.begin(); left > 0 && next != calls.end(); ++next) {
      const Call* call = counts(*next);
      if (call == nullptr) continue;
      if (call->end > time) break;
      for (uint32_t slot = call->slot; slot < call->slot_end(); ++slot) {
        if (!waiting[slot]) continue;
        const auto death = evidence_.timeline.slot(slot).dead.last_by(time);
        if (death && death->from > call->begin) continue;
        waiting[slot] = false;
        --left;
        last = call->end;
      }
    }
    return left == 0 ? std::optional(last) : std::nullopt;
  }

  [[nodiscard]] std::optional<Nanos> time_viewed(uint64_t epoch, Nanos time) const {
    std::vector<bool> waiting(evidence_.job.slots());
    for (uint32_t slot = 0; slot < waiting.size(); ++slot) {
      waiting[slot] = evidence_.timeline.is_connected(slot, time, time);
    }
    return slowest(std::move(waiting), evidence_.calls_ended_from(evidence_.first_seen(epoch)),
                   time, [&](const Call& call) { return call.epoch >= epoch ? &call : nullptr; });
  }

  void measure_rebuild(uint32_t set, uint64_t epoch, Nanos time, Burst& burst) const {
    const uint64_t version = evidence_.version_at(set, epoch);
    const KnownVersion* known = evidence_.find(set, version);
    if (known == nullptr || !known->is_whole()) return;
    // The load may have made newer versions before a meeting held.
    const auto meeting = evidence_.meetings.lower_bound({set, version, 0});
    std::optional<Nanos> left;
    if (meeting != evidence_.meetings.end() && meeting->first.set == set &&
        meeting->second.front()->end <= time) {
      const KnownVersion* met = evidence_.find(set, meeting->first.version);
      std::vector<bool> waiting(evidence_.job.slots());
      for (const uint32_t id : (met != nullptr ? met : known)->list()) {
        const Life* life = evidence_.life(id);
        if (life == nullptr || life->left <= time) continue;
        waiting[life->slot] = evidence_.timeline.is_connected(life->slot, time, time);
      }
      left =
          slowest(std::move(waiting), meeting->second, time, [](const Call* call) { return call; });
    }
    burst.rebuild_overdue |= !left;
    if (left > burst.first) burst.rebuilt = std::max(burst.rebuilt, left);
  }

  // Entries and elections from `from` to the first sample after `until`, but not beyond `limit`.
  [[nodiscard]] uint32_t rounds_between(Nanos from, Nanos until, Nanos limit) const {
    Sample before;
    Sample after;
    uint32_t elections = 0;
    for (const Sample& sample : evidence_.history.samples) {
      if (sample.time > limit) break;
      elections += sample.time > from && sample.term > after.term ? 1 : 0;
      after = {sample.time, std::max(after.commit, sample.commit),
               std::max(after.term, sample.term)};
      if (sample.time <= from) before = after;
      if (sample.time >= until) break;
    }
    return after.commit - before.commit + elections;
  }

  const Evidence& evidence_;
  Periods pending_;
  std::set<uint64_t> epochs_;
};

}  // namespace

std::vector<Burst> find_bursts(const Evidence& evidence) {
  const std::vector<Trigger> triggers = find_triggers(evidence);
  const Settling settling(evidence);
  std::vector<Burst> bursts;
  Nanos window_end{};
  for (size_t index = 0; index < triggers.size(); ++index) {
    if (bursts.empty() || (bursts.back().settled() && triggers[index - 1].began >= window_end))
      bursts.push_back({.first = triggers[index].began});
    window_end = std::max(window_end, triggers[index].last_victim);
    Burst& burst = bursts.back();
    burst.occurrences.insert(triggers[index].occurrence);
    burst.last = std::max(burst.last, triggers[index].time);
    burst.end = index + 1 < triggers.size() ? triggers[index + 1].began : evidence.job.end;
    settling.measure(burst);
  }
  for (Burst& burst : bursts) settling.count(burst);
  return bursts;
}

std::optional<Nanos> first_meetings_end(const Evidence& evidence) {
  std::optional<Nanos> end;
  for (const uint32_t set : evidence.job.groups) {
    const auto meeting = evidence.meetings.find({set, 1, 1});
    if (meeting == evidence.meetings.end()) return std::nullopt;
    end = std::max(end, std::optional(meeting->second.back()->end));
  }
  return end;
}

}  // namespace pset::drill
