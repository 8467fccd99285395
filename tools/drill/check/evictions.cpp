#include <set>

#include "check/checks.hpp"

namespace pset::drill {
namespace {

// A fault excuses evictions that come to light up to this long after it: a verdict may wait for a
// burst to end, and then has the catch-up limit to reach its victim.
constexpr Nanos kExcuseLasts = kCatchUpLimit + std::chrono::seconds(5);

// Whether one of the periods that touch [since, time] had lasted over `least` by `time`.
bool lasted(const Periods& periods, Nanos since, Nanos time, Nanos least) {
  return std::ranges::any_of(periods.all(), [&](const Period& period) {
    return period.until >= since && std::min(period.until, time) - period.from > least;
  });
}

bool is_excused(const Evidence& evidence, const Life& life, Nanos time) {
  const ClusterSpec& cluster = evidence.job.cluster;
  const Timeline::Slot& slot = evidence.timeline.slot(life.slot);
  const Timeline::Node& node = evidence.timeline.node_of(life.slot);
  time += evidence.job.skew;
  // A dead period that ends with this process's own start is its predecessor's.
  const auto death = slot.dead.last_by(time);
  if (death && death->from >= life.asked - evidence.job.skew) return true;
  if (evidence.job.expect.evict_only_killed) {
    return std::ranges::count(evidence.job.expect.may_evict_nodes,
                              evidence.job.node_of(life.slot)) != 0;
  }
  // Time in which it could not be told does not count.
  Nanos known = time;
  for (const Periods* periods : {&slot.frozen, &node.away}) {
    const auto last = periods->last_by(time);
    if (last && last->until + kCatchUpLimit >= time) known = std::min(known, last->from);
  }
  const Nanos since = std::max(life.asked, known - kExcuseLasts) - evidence.job.skew;
  // A freeze and a cut with no rest between them are one outage.
  const Nanos least = node.cut_off.touches(since, time)
                          ? std::min(cluster.node_timeout, cluster.process_timeout)
                          : cluster.process_timeout;
  return lasted(slot.frozen, since, time, cluster.process_timeout / 2) ||
         lasted(node.unheard, since, time, least / 2);
}

// When each eviction first showed, by process.
std::map<uint32_t, Nanos> find_evictions(const Evidence& evidence) {
  std::map<uint32_t, Nanos> evictions;
  for (const Removal& removal : evidence.removals) {
    const Life* life = evidence.life(removal.id);
    const Nanos time = evidence.first_seen(removal.epoch);
    if (life != nullptr && time < life->left + evidence.job.skew)
      evictions.try_emplace(removal.id, time);
  }
  // One that a publish has swapped out of its last set may be told that it is out.
  std::set<uint32_t> swapped;
  for (const auto& [id, attempts] : evidence.proposals) {
    for (const ProposedEdit& edit : attempts.proposal->edits) {
      if (!attempts.refused()) swapped.insert(edit.outgoing);
    }
  }
  for (const auto& [id, life] : evidence.lives) {
    if (life.told_evicted == kForever || swapped.contains(id)) continue;
    Nanos& time = evictions.try_emplace(id, kForever).first->second;
    time = std::min(time, life.told_evicted);
  }
  return evictions;
}

}  // namespace

void check_evictions(const Evidence& evidence, Findings& findings) {
  for (const auto& [id, time] : find_evictions(evidence)) {
    const Life& life = *evidence.life(id);
    if (is_excused(evidence, life, time)) continue;
    findings.add(kFalseEviction, "process {} (slot {}, node {}) was evicted by {} for no cause", id,
                 life.slot, evidence.job.node_of(life.slot), evidence.when(time));
  }
}

}  // namespace pset::drill
