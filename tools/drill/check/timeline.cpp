#include "check/timeline.hpp"

#include <functional>
#include <set>

#include "check/service.hpp"
#include "check/standing.hpp"

namespace pset::drill {
namespace {

using Faults = std::vector<const Fault*>;

// Calls `visit` for each period in which the same faults of nodes are in force.
void for_each_period(const History& history, Nanos Fault::*from, Nanos Fault::*until,
                     const std::function<void(const Faults&, Period)>& visit) {
  Faults faults;
  std::set<Nanos> changes = {Nanos{}, kForever};
  for (const Fault& fault : history.faults) {
    if (fault.kind <= FaultKind::kProcessFrozen) continue;
    faults.push_back(&fault);
    changes.insert({fault.*from, fault.*until});
  }
  for (auto change = changes.begin(); std::next(change) != changes.end(); ++change) {
    Faults in_force;
    std::ranges::copy_if(faults, std::back_inserter(in_force), [&](const Fault* fault) {
      return fault->*from <= *change && *change < fault->*until;
    });
    visit(in_force, {*change, *std::next(change)});
  }
}

}  // namespace

Timeline::Timeline(const History& history)
    : job_(history.job), nodes_(job_.all_nodes), slots_(job_.slots()) {
  Faults of_slots;
  for (const Fault& fault : history.faults) {
    if (fault.kind <= FaultKind::kProcessFrozen) of_slots.push_back(&fault);
  }
  std::ranges::sort(of_slots, {}, &Fault::from);
  for (const Fault* fault : of_slots) {
    const auto periods = fault->kind == FaultKind::kProcessDead ? &Slot::dead : &Slot::frozen;
    for (const uint32_t slot : fault->targets)
      (slots_[slot].*periods).add({fault->from, fault->until});
  }

  std::vector<Periods> silences(nodes_.size());
  for_each_period(history, &Fault::sure_from, &Fault::sure_until,
                  [&](const Faults& faults, Period period) {
                    const Situation situation(job_, faults);
                    const std::vector<bool> minority = situation.in_minority();
                    for (uint32_t node = 0; node < nodes_.size(); ++node) {
                      if (minority[node]) nodes_[node].minority.add(period);
                      if (minority[node] || !situation.node(node).runs())
                        silences[node].add(period);
                    }
                  });

  const Service service(history);
  Standing standing(history, std::move(silences));
  bool served = false;
  for_each_period(history, &Fault::from, &Fault::until, [&](const Faults& faults, Period period) {
    // Only a new fault can take a quorum away.
    served &= std::ranges::count(faults, period.from, &Fault::from) == 0;
    served |= service.outlasted(faults, period.from);
    const Situation situation(job_, faults);
    const std::vector<bool> connected = standing.pass(situation, period, served);
    add_troubles(situation, period, connected, standing.roster());
  });
}

void Timeline::add_troubles(const Situation& situation, Period period,
                            const std::vector<bool>& connected, uint32_t roster) {
  const auto votes = [&](uint32_t node) {
    const Situation::Node& state = situation.node(node);
    return state.runs() && !state.full_disk && !state.loses_too_much();
  };
  const std::vector<uint32_t> neighbours = situation.count_neighbours(votes);
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    const Situation::Node& state = situation.node(index);
    Node& node = nodes_[index];
    if (state.dead) node.dead.add(period);
    if (state.full_disk || state.sync_delay * 2 > job_.cluster.node_timeout) {
      node.failing_disk.add(period);
    }
    (connected[index] ? majority_ : node.away).add(period);
    // The quorum rule may keep a node that works from being served.
    const bool cut_off = state.dead || state.loses_too_much() || neighbours[index] * 2 <= roster ||
                         (situation.works(index) && !connected[index]);
    if (cut_off) node.cut_off.add(period);
    if (cut_off || state.frozen) node.unheard.add(period);
  }
}

bool Timeline::is_connected(uint32_t slot, Nanos from, Nanos until) const {
  return !slots_[slot].dead.touches(from, until) && !slots_[slot].frozen.touches(from, until) &&
         !node_of(slot).away.touches(from, until);
}

}  // namespace pset::drill
