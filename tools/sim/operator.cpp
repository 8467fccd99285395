#include "sim/operator.hpp"

#include "node/version_skip.hpp"
#include "sim/violation.hpp"

namespace pset::sim {
namespace {

constexpr Duration kRepeatInterval = 250ms;
constexpr int kRepeats = 8;
constexpr Duration kRecoveryInterval = 500ms;

}  // namespace

void Operator::init_at_once(const Machines& founders, const Layout& layout) {
  Random& random = cluster_.random();
  Machines begun;
  for (const Machine founder : founders) {
    if (cluster_.begin_init(founder, layout)) begun.push_back(founder);
    if (random.chance(0.7)) timeline_.run_for(random.spread(1us, 1500ms));
  }
  const auto fate = [&](Machine founder) { return cluster_.daemon(founder).status().init; };
  const auto ended = [&](Machine founder) { return fate(founder).has_value(); };
  require(timeline_.run_until([&] { return std::ranges::all_of(begun, ended); }, 10s),
          "init did not finish");

  std::set<JobId> jobs;
  for (const Daemon& daemon : cluster_.daemons()) {
    if (daemon.running() && daemon.status().job != JobId()) jobs.insert(daemon.status().job);
  }
  require(jobs.size() <= 1, "{} inits at once began {} jobs", begun.size(), jobs.size());
  const auto successes =
      std::ranges::count_if(begun, [&](Machine founder) { return fate(founder)->has_value(); });
  require(successes == 1, "of {} inits at once, {} succeeded", begun.size(), successes);
}

void Operator::submit(Machine through, const Action& action) {
  Daemon& daemon = cluster_.daemon(through);
  const Request request{.id = RequestId(cluster_.random().next()), .action = action};
  repeat(daemon, daemon.incarnation(), request, kRepeats);
}

void Operator::repeat(Daemon& daemon, Incarnation asked, const Request& request, int times) {
  if (times == 0 || daemon.incarnation() != asked) return;
  daemon.post([this, &daemon, copy = request]() mutable {
    if (cluster_.sets().fate(copy.id)) return;
    copy.base = daemon.node().applied();
    daemon.node().submit(daemon.now(), std::move(copy));
  });
  timeline_.after(kRepeatInterval,
                  [=, this, &daemon] { repeat(daemon, asked, request, times - 1); });
}

void Operator::release(const Machines& reachable, Duration limit) {
  const auto released = [&] {
    if (!cluster_.held()) return true;
    const Machine through = cluster_.random().pick(reachable);
    timeline_.trace("fault", "release: n{}", through);
    submit(through, Hold{false});
    return false;
  };
  require(timeline_.run_until(released, limit, kRepeatInterval), "a hold can't be released");
}

void Operator::recover(Machine through, std::function<bool()> willing) {
  Daemon& daemon = cluster_.daemon(through);
  if (!daemon.awake() || !willing()) return;
  timeline_.trace(daemon.name(), "pset recover");
  cluster_.note_forced_recovery();
  if (is_back(through)) return submit(through, skip_versions(daemon.incarnation(), Term(++skips_)));
  daemon.post([&] { daemon.node().force_recovery(daemon.now()); });
  timeline_.after(kRecoveryInterval,
                  [this, through, willing = std::move(willing)] { recover(through, willing); });
}

bool Operator::is_back(Machine machine) const {
  const Daemon& daemon = cluster_.daemon(machine);
  if (!daemon.running()) return false;
  const NodeStatus status = daemon.status();
  return status.in_touch && status.standing >= majority_of(daemon.node().roster().voters().count());
}

}  // namespace pset::sim
