#include "check/timeline.hpp"

#include <functional>
#include <set>

namespace pset::drill {
namespace {

constexpr double kHarmlessLoss = 0.01 + 1e-9;
// A started daemon is taken to be in good standing once it has been connected for this long.
constexpr Nanos kAdmissionTime = std::chrono::seconds(1);

// Calls `visit` for each period in which the same faults of nodes are in force.
void for_each_situation(const History& history, Nanos Fault::*from, Nanos Fault::*until,
                        const std::function<void(const Situation&, Period)>& visit) {
  std::vector<const Fault*> faults;
  std::set<Nanos> changes = {Nanos{}, kForever};
  for (const Fault& fault : history.faults) {
    if (fault.kind <= FaultKind::kProcessFrozen) continue;
    faults.push_back(&fault);
    changes.insert({fault.*from, fault.*until});
  }
  for (auto change = changes.begin(); std::next(change) != changes.end(); ++change) {
    std::vector<const Fault*> in_force;
    std::ranges::copy_if(faults, std::back_inserter(in_force), [&](const Fault* fault) {
      return fault->*from <= *change && *change < fault->*until;
    });
    visit(Situation(history.job, in_force), {*change, *std::next(change)});
  }
}

}  // namespace

void Periods::add(Period period) {
  if (periods_.empty() || periods_.back().until < period.from) periods_.push_back(period);
  periods_.back().until = std::max(periods_.back().until, period.until);
}

std::optional<Period> Periods::last_by(Nanos time) const {
  const auto after = std::ranges::upper_bound(periods_, time, {}, &Period::from);
  return after == periods_.begin() ? std::nullopt : std::optional(*std::prev(after));
}

bool Periods::touches(Nanos from, Nanos until) const {
  const auto last = last_by(until);
  return last && last->until > from;
}

bool Periods::covers(Nanos from, Nanos until) const {
  const auto last = last_by(from);
  return last && last->until > until;
}

Timeline::Timeline(const History& history)
    : job_(history.job), nodes_(job_.all_nodes), slots_(job_.slots()) {
  std::vector<const Fault*> of_slots;
  for (const Fault& fault : history.faults) {
    if (fault.kind <= FaultKind::kProcessFrozen) of_slots.push_back(&fault);
  }
  std::ranges::sort(of_slots, {}, &Fault::from);
  for (const Fault* fault : of_slots) {
    const auto periods = fault->kind == FaultKind::kProcessDead ? &Slot::dead : &Slot::frozen;
    for (const uint32_t slot : fault->targets)
      (slots_[slot].*periods).add({fault->from, fault->until});
  }

  std::vector<bool> founders(job_.cluster.first_nodes(), true);
  founders.resize(nodes_.size());
  Standing standing{founders, founders, founders, std::vector<Nanos>(nodes_.size(), kForever),
                    {},       history};
  for (const Strike& strike : history.strikes) {
    if (!strike.wiped) continue;
    for (const uint32_t node : strike.victims) standing.wipes.emplace(strike.began, node);
  }
  for_each_situation(
      history, &Fault::from, &Fault::until,
      [&](const auto& situation, Period period) { add_troubles(situation, period, standing); });
  for_each_situation(history, &Fault::sure_from, &Fault::sure_until,
                     [&](const Situation& situation, Period period) {
                       const std::vector<bool> minority = situation.in_minority();
                       for (uint32_t node = 0; node < nodes_.size(); ++node) {
                         if (minority[node]) nodes_[node].minority.add(period);
                       }
                     });
}

void Timeline::Standing::advance_to(Nanos time) {
  for (uint32_t node = 0; node < seated.size(); ++node) {
    if (connected_since[node] + kAdmissionTime <= time) {
      seated[node] = good[node] = readable[node] = true;
    }
  }
  while (!wipes.empty() && wipes.begin()->first <= time) {
    const uint32_t node = wipes.extract(wipes.begin()).mapped();
    if (node < readable.size()) readable[node] = false;
  }
}

bool Timeline::Standing::was_served(Period period) const {
  return std::ranges::any_of(history.calls, [&](const Call& call) {
    return call.op == Op::kLatest && call.ok() && call.begin >= period.from &&
           call.end <= period.until;
  });
}

std::vector<bool> Timeline::find_connected(const Situation& situation, Period period,
                                           Standing& standing) const {
  std::vector<bool> answering(nodes_.size());
  std::vector<bool> good(nodes_.size());
  std::vector<bool> readable(nodes_.size());
  standing.advance_to(period.from);
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    if (situation.node(node).dead || situation.node(node).full_disk) standing.good[node] = false;
    answering[node] = situation.works(node) && standing.seated[node];
    good[node] = answering[node] && standing.good[node];
    readable[node] = answering[node] && standing.readable[node];
  }
  const uint32_t roster = std::ranges::count(standing.seated, true);
  const std::vector<uint32_t> answers = situation.count_neighbours(answering);
  const std::vector<uint32_t> good_answers = situation.count_neighbours(good);
  // Wiped daemons may have been admitted sooner than is assumed.
  if (std::ranges::count(readable, true) * 2 <= roster && standing.was_served(period))
    readable = answering;
  const std::vector<uint32_t> readable_answers = situation.count_neighbours(readable);
  std::vector<bool> connected(nodes_.size());
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    const bool recovers = answers[node] * 10 >= roster * 9 && readable_answers[node] * 2 > roster;
    connected[node] = situation.works(node) && (good_answers[node] * 2 > roster || recovers);
    Nanos& since = standing.connected_since[node];
    since = connected[node] ? std::min(since, period.from) : kForever;
  }
  return connected;
}

void Timeline::add_troubles(const Situation& situation, Period period, Standing& standing) {
  const std::vector<bool> connected = find_connected(situation, period, standing);
  uint32_t well_heard = 0;
  uint32_t joined = 0;
  for (uint32_t node = 0; node < nodes_.size(); ++node) {
    well_heard += connected[node] && situation.node(node).loss <= kHarmlessLoss;
    joined += standing.seated[node];
  }
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    const Situation::Node& state = situation.node(index);
    Node& node = nodes_[index];
    if (state.dead) node.dead.add(period);
    if (state.full_disk || state.sync_delay * 2 > job_.cluster.node_timeout) {
      node.failing_disk.add(period);
    }
    (connected[index] ? majority_ : node.away).add(period);
    if (!connected[index] || state.loss > kHarmlessLoss || well_heard * 2 <= joined) {
      node.unheard.add(period);
    }
  }
}

bool Timeline::is_connected(uint32_t slot, Nanos from, Nanos until) const {
  return !slots_[slot].dead.touches(from, until) && !slots_[slot].frozen.touches(from, until) &&
         !node_of(slot).away.touches(from, until);
}

}  // namespace pset::drill
