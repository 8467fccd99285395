// What one death and the meeting after it cost the coordinator, the busiest relay and every daemon,
// as the job grows. The network and the disk are left out. An argument picks one layout.
#include <algorithm>
#include <random>

#include "directory/family.hpp"
#include "directory/holders.hpp"
#include "job.hpp"
#include "node/lease_grantor.hpp"
#include "node/next_entry.hpp"
#include "relays.hpp"

namespace pset {
namespace {

constexpr size_t kTrials = 5;
constexpr size_t kRepairsInATrial = 32;  // one of so many versions is logged whole
// A month of the target's faults, in enough versions for each to carry an excerpt.
constexpr uint32_t kAgingRepairs = 512;
constexpr uint32_t kAgingDeaths = 6;

struct Size {
  uint32_t nodes = 0;
  uint32_t each = 0;
  [[nodiscard]] uint32_t ranks() const { return nodes * each; }
};

std::vector<Host> hosts_of(Size size) {
  std::vector<Host> hosts(size.nodes);
  for (uint32_t node = 0; node < size.nodes; ++node) hosts[node].address = Address(node + 1);
  return hosts;
}

struct Cost {
  double plan_us = 0;
  double meet_us = 0;
  double relay_us = 0;
  double daemon_us = 0;
  double beat_us = 0;  // while the meeting is stuck
};

// Two sets, their union, and a small set of 16 nodes' ranks.
Layout layout_named(std::string_view name, Size size) {
  const uint32_t quarter = size.ranks() / 4;
  Runs ocean{{0, 3 * quarter}};
  Runs air{{3 * quarter, quarter}};
  if (name == "striped") {
    ocean = {{0, 2 * quarter, 2}};
    air = {{1, 2 * quarter, 2}};
  } else if (name == "split") {
    ocean = air = {};
    for (uint32_t first = 0; first < size.ranks(); first += size.each) {
      ocean.push_back({first, size.each * 3 / 4});
      air.push_back({first + size.each * 3 / 4, size.each / 4});
    }
  }
  return {{{"ocean", ocean},
           {"air", air},
           {"small", {{0, 16 * size.each}}},
           {"coupled", {}, {"ocean", "air"}}}};
}

// Launchers' slots, with 2% spares. Ranks are in blocks on the nodes, unless they are "dealt" to
// them in turn. The union meets, unless the "small" set does. An "aged" job has had many repairs.
class World {
 public:
  World(std::string_view layout, Size size)
      : meets_on_(layout == "small" ? "small" : "coupled"),
        processes_(size.ranks() * 51 / 50 + (layout == "aged" ? kAgingRepairs * kAgingDeaths : 0)),
        job_(processes_, layout_named(layout, size), family_named(kLaunchersFamily),
             [&](uint32_t rank) {
               const bool dealt = layout == "dealt" && rank < size.ranks();
               return dealt ? rank % size.nodes : rank / size.each;
             }),
        relays_((processes_ - 1) / size.each + 1, job_.directory),
        membership_(Address(), Incarnation(), hosts_of(size)) {
    for (uint32_t left = layout == "aged" ? kAgingRepairs : 0; left > 0; --left) {
      for (uint32_t death = 0; death < kAgingDeaths; ++death) kill_one();
      job_.settle();
    }
    Cost first_meeting;
    meet(nullptr, first_meeting);
  }

  // The mean of a trial's repairs; for each part, the least among the trials.
  Cost measure() {
    std::vector<Cost> trials(kTrials);
    for (Cost& trial : trials) {
      for (size_t left = kRepairsInATrial; left > 0; --left) repair(trial);
    }
    Cost least;
    for (const auto part :
         {&Cost::plan_us, &Cost::meet_us, &Cost::relay_us, &Cost::daemon_us, &Cost::beat_us}) {
      least.*part = std::ranges::min(trials, {}, part).*part / kRepairsInATrial;
    }
    return least;
  }

 private:
  void kill_one() {
    const Members members = job_.directory.view().find(meets_on_)->members;
    job_.kill({members.at(random_() % members.size()).value});
  }

  std::optional<Alarm> plan() {
    return entry_.add(job_.now, job_.now, job_.index.next(), job_.now.time_since_epoch(),
                      job_.plan());
  }

  void repair(Cost& cost) {
    job_.now += std::chrono::minutes(15);
    kill_one();
    std::optional<Alarm> alarm;
    add_time(cost.plan_us, [&] { alarm = plan(); });
    PSET_ASSERT(alarm.has_value());
    meet(std::make_shared<const Alarm>(*alarm), cost);
  }

  void meet(const std::shared_ptr<const Alarm>& alarm, Cost& cost) {
    Arrival arrival{job_.current(meets_on_), 1};
    if (alarm) {
      arrival.set.version = arrival.set.version.next();
      arrival.foretold = alarm->entry;
    }
    IdTable<Runs, NodeId> guests;
    holders_of(job_.planner.view().find(meets_on_)->members).for_each_apart({}, [&](ProcessId id) {
      append(guests[job_.directory.process(id).value_or(ProcessRecord()).node], id.value);
    });
    const auto arrival_of = [&](NodeId node) {
      Arrival own = arrival;
      own.processes = guests.get(node);
      return own;
    };
    double relay_us = 0;
    count(relays_.gather(alarm, arrival_of, relay_us), cost);
    cost.relay_us += relay_us;

    std::string entry;
    add_time(cost.meet_us, [&] { std::ignore = plan(); });
    add_time(cost.plan_us, [&] {
      Batch batch = entry_.take();
      batch.changes.at(0).ousted =
          grantor_.oust(job_.index.next(), batch, job_.directory, job_.planner.view());
      entry = encode(batch);
    });
    add_time(cost.daemon_us, [&] { job_.apply(entry); });
    PSET_ASSERT(job_.current(meets_on_) == arrival.set);
    PSET_ASSERT(job_.directory.view().meetings(meets_on_) == 1);
  }

  void count(const std::vector<std::pair<Address, std::string>>& messages, Cost& cost) {
    for (const auto& message : messages) {
      if (&message == &messages.back()) {
        const auto beat = [&] {
          std::ignore = job_.planner.stuck_meetings(job_.now + std::chrono::seconds(1));
        };
        add_time(cost.beat_us, beat);
      }
      add_time(cost.meet_us, [&] {
        for (const Upward& upward : relays_.deliver(message.first, message.second)) {
          for (const Arrival& arrival : upward.arrivals) job_.planner.arrive(arrival, job_.now);
        }
      });
    }
  }

  std::string meets_on_;
  uint32_t processes_;
  Job job_;
  Relays relays_;
  NextEntry entry_{job_.directory};
  Settings settings_;
  RunningClock clock_{job_.now};
  Membership membership_;
  RosterDates dates_{job_.now};
  LeaseGrantor grantor_{settings_, clock_, membership_, dates_, family_named(kLaunchersFamily), {}};
  std::mt19937 random_{processes_};
};

}  // namespace
}  // namespace pset

int main(int argc, char** argv) {
  fmt::print("{:<8} {:>13} {:>9} {:>9} {:>9} {:>9} {:>9}\n", "Layout", "nodes x each", "plan us",
             "meet us", "relay us", "daemon us", "beat us");
  for (const std::string_view layout : {"block", "striped", "split", "dealt", "small", "aged"}) {
    if (argc > 1 && layout != argv[1]) continue;
    for (const pset::Size size : {pset::Size{2500, 16}, {2048, 128}, {12000, 128}}) {
      const pset::Cost cost = pset::World(layout, size).measure();
      fmt::print("{:<8} {:>7} x {:<3} {:>9.1f} {:>9.1f} {:>9.1f} {:>9.1f} {:>9.1f}\n", layout,
                 size.nodes, size.each, cost.plan_us, cost.meet_us, cost.relay_us, cost.daemon_us,
                 cost.beat_us);
      std::ignore = std::fflush(stdout);
    }
  }
}
