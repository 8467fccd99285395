#include "node/lookout.hpp"

#include "overlay/observers.hpp"

namespace pset {

// A node without processes needs no verdict, and the dead would be probed for ever.
void Lookout::doubt(Time now, NodeId node) {
  if (directory_.has_live_processes(node)) witness_.doubt(now, node);
}

void Lookout::beat(Time now, Address from, NodeId coordinator, const Bulletin& bulletin) {
  const Roster& roster = membership_.latest();
  const auto self = membership_.self();
  if (!self || coordinator.value >= roster.seats()) return;
  witness_.heard(roster.host(coordinator).address);
  witness_.review(bulletin.late, [&](NodeId node) { return directory_.has_live_processes(node); });
  for (const NodeId node : observed_by(roster, bulletin, coordinator, *self)) doubt(now, node);
  // The coordinator observes nobody, but with so few left a verdict needs its word too.
  if (coordinator == *self && (roster.voters() - bulletin.late).count() <= kWitnesses) {
    bulletin.late.for_each([&](NodeId node) { doubt(now, node); });
  }

  const Settings& settings = patience_.settings();
  const bool is_child = coordinator != *self && from == roster.host(coordinator).address;
  // A small tree gives it too few children for a verdict, so its observers back them in time.
  if (std::exchange(coordinator_, coordinator) != coordinator) {
    const std::vector<NodeId> observers = observers_of(roster, {}, coordinator, coordinator);
    observes_coordinator_ = std::ranges::count(observers, *self) != 0;
  }
  overdue_at_ = is_child                ? now + settings.beat_interval() + settings.doubt_delay()
                : observes_coordinator_ ? now + settings.ride_through() * 3 / 4
                                        : kNever;
}

void Lookout::pass_on(const Testimonies& testimonies) {
  upward_.given.insert(upward_.given.end(), testimonies.given.begin(), testimonies.given.end());
  upward_.hops = std::max(upward_.hops, testimonies.hops);
}

Testimonies Lookout::flush(Time now, bool in_touch, std::vector<Address>& probes) {
  for (const NodeId child : tree_.take_doubts(now)) doubt(now, child);
  if (now >= overdue_at_) {
    doubt(now, *coordinator_);
    overdue_at_ = now + patience_.settings().beat_interval() / 2;
  }
  if (!in_touch) {
    witness_.forget();
    overdue_at_ = kNever;
  }
  witness_.flush(now, probes, upward_.given);
  return std::exchange(upward_, {});
}

}  // namespace pset
