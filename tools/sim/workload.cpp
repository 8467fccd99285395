#include "sim/workload.hpp"

#include "sim/violation.hpp"

namespace pset::sim {

class Workload::Driver : public Tenant {
 public:
  Driver(Cluster& cluster, Daemon& daemon) : cluster_(cluster), daemon_(daemon) {
    daemon.host(*this);
  }

  void submit(Request request) {
    request.id = RequestId(cluster_.random().next());
    requests.push_back(std::move(request));
    daemon_.post([this] { repeat_ = Time(); });
  }
  void ask() {
    daemon_.post([this] {
      asks.push_back({daemon_.node().ask_latest(daemon_.now()), cluster_.ledger().last(),
                      cluster_.timeline().now()});
    });
  }

  void daemon_started() override {}
  void daemon_stopping() override { asks.clear(); }
  void before_flush(Time now) override {
    if (now < repeat_) return;
    repeat_ = now + 300ms;
    for (Request& request : requests) {
      request.base = daemon_.node().applied();
      daemon_.node().submit(now, request);
    }
  }
  void after_flush(Time /*now*/, const Effects& effects) override {
    if (effects.rerouted) repeat_ = Time();
    for (const Applied& applied : effects.applied) {
      for (const Change& change : applied.batch.changes) {
        for (const Attached& attached : change.attached) settle(attached.request);
        for (const Outcome& outcome : change.outcomes) settle(outcome.request);
      }
    }
    std::erase_if(asks, [&](const Ask& ask) {
      if (!effects.confirmed || ask.ticket > *effects.confirmed) return false;
      require(daemon_.node().applied() >= ask.committed, "stale 'latest' on {}", daemon_.name());
      require(!cluster_.in_minority_since(daemon_.machine(), ask.time),
              "{} answered 'latest' in a minority", daemon_.name());
      cluster_.sets().check(daemon_.node().directory().view());
      return true;
    });
  }
  [[nodiscard]] Time deadline() const override { return requests.empty() ? kNever : repeat_; }

  struct Ask {
    Ticket ticket;
    Index committed;
    Time time;
  };
  std::vector<Request> requests;
  std::vector<Ask> asks;

 private:
  void settle(RequestId id) {
    std::erase_if(requests, [&](const Request& request) { return request.id == id; });
  }
  Cluster& cluster_;
  Daemon& daemon_;
  Time repeat_{};
};

Workload::Workload(Cluster& cluster) : cluster_(cluster) {
  cluster.on_change = [this](const Change& change) {
    for (const Attached& attached : change.attached) seats_[attached.process] = attached.node;
    for (const Departed& departed : change.departed) {
      if (departed.cause != Cause::kNodeSilent || all_excused_) continue;
      for (const uint32_t process : expand(departed.processes)) {
        const Machine machine =
            machine_at(cluster_.ledger().roster().host(seats_[ProcessId(process)]).address);
        require(excused_.contains(machine), "false eviction on n{}", machine);
      }
    }
  };
}
Workload::~Workload() = default;

Layout Workload::layout() const {
  return {.sets = {{.name = "ocean", .ranks = {{0, cluster_.shape().nodes, 1}}},
                   {.name = "coupled", .parents = {"ocean"}}},
          .startup_limit = 3s};
}

void Workload::begin() {
  for (const Machine machine : cluster_.all_but({})) refill(machine);
  active_ = true;
  act();
}

void Workload::refill(Machine machine) {
  while (drivers_.size() <= machine) {
    drivers_.push_back(std::make_unique<Driver>(cluster_, cluster_.daemon(drivers_.size())));
  }
  drivers_[machine]->submit({.action = Attach{.label = {0, machine}}});
}

void Workload::kill_a_process(Machine machine) {
  Daemon& daemon = cluster_.daemon(machine);
  daemon.post([&daemon] {
    if (!daemon.node().self()) return;
    const auto processes = daemon.node().directory().live_processes_on(*daemon.node().self());
    if (!processes.empty()) daemon.node().report(daemon.now(), {processes[0]});
  });
}

std::function<bool()> Workload::probe(Machine machine) {
  Driver& driver = *drivers_[machine];
  const std::string name = fmt::format("set{}", cluster_.random().below(4));
  Edit edit{.set = {name, Version()}};
  if (cluster_.sets().current(name)) {
    edit = {.kind = EditKind::kDelete, .set = {name, cluster_.sets().last_version(name)}};
  }
  driver.submit({.action = Publish{{edit}}});
  driver.ask();
  return [&driver] { return driver.requests.empty() && driver.asks.empty(); };
}

void Workload::act() {
  if (!active_) return;
  Random& random = cluster_.random();
  const Machine machine = random.below(drivers_.size());
  if (random.chance(0.4)) {
    std::ignore = probe(machine);
  } else if (random.chance(0.9)) {
    drivers_[machine]->ask();
  } else if (const auto* set = cluster_.sets().current("ocean")) {
    const Arrival arrival{{"ocean", cluster_.sets().last_version("ocean")},
                          set->meetings.size() + 1,
                          to_runs(set->members)};
    Daemon& daemon = cluster_.daemon(machine);
    daemon.post([&daemon, arrival] { daemon.node().arrive(daemon.now(), arrival); });
  }
  cluster_.timeline().after(random.spread(1ms, 250ms), [this] { act(); });
}

}  // namespace pset::sim
