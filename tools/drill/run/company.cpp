#include "run/company.hpp"

#include "base/lists.hpp"
#include "rig/system.hpp"
#include "run/progress.hpp"

namespace pset::drill {
namespace {

constexpr Nanos kProgressEvery = std::chrono::seconds(5);

Script make_script(const Plan& plan) {
  const Scenario& scenario = plan.scenario;
  Script script{{scenario.name, scenario.seed, scenario.cluster, scenario.all_nodes(), plan.sets,
                 plan.groups, scenario.expect}};
  constexpr Nanos kUntilStopped = std::chrono::years(1);
  for (const Load& load : scenario.loads) {
    if (load.rate_per_s < 1e-6) continue;
    script.loads.push_back({load.op, from_seconds(1 / load.rate_per_s),
                            static_cast<uint32_t>(std::lround(load.zipf * 1000)), load.from,
                            load.until < scenario.duration ? load.until : kUntilStopped});
  }
  for (const Event& event : scenario.events) {
    if (event.victims.set) add_once(script.watched, *event.victims.set);
  }
  return script;
}

}  // namespace

Company::Company(const Plan& plan, const Folders& folders)
    : plan(plan),
      agenda([this] { on_signal(); }),
      journal(folders.journals() / "drill"),
      board(Board::create(folders.board(), make_script(plan))),
      job(board.script().job),
      faults(journal),
      cluster(plan, folders, board, faults),
      injector(plan, folders, cluster, faults),
      survey(plan.site, folders, board, cluster, faults, injector.controls()),
      meter(agenda, journal, board, cluster, survey),
      director_({plan, agenda, journal, board, cluster, injector, survey, meter}) {}

void Company::on_signal() {
  director_.watch_gates();
  for (const Crash& crash : cluster.reap()) {
    if (job.start == Nanos{}) throw std::runtime_error(crash.what);
    progress("{:7.3f} s  {}", to_seconds(crash.time - job.start), crash.what);
    if (!injector.has_full_disk(crash.node)) journal.add(crash);
  }
}

void Company::await_all(std::vector<uint32_t> items, const std::function<bool(uint32_t)>& is_done,
                        std::string_view what, Nanos deadline) {
  const auto all_done = [&] {
    while (!items.empty() && is_done(items.back())) items.pop_back();
    return items.empty();
  };
  while (!agenda.run_until(all_done, std::min(now() + kProgressEvery, deadline))) {
    std::erase_if(items, is_done);
    const std::string waiting =
        fmt::format("waiting for {} {}: {:.60}", items.size(), what, format_ranges(to_runs(items)));
    if (now() >= deadline) throw std::runtime_error("gave up " + waiting);
    progress("{}", waiting);
  }
}

void Company::start_daemons(Nanos deadline) {
  const std::vector<uint32_t> nodes = cluster.own(sequence(0, job.cluster.first_nodes()));
  progress("{}: starting {} daemons", job.name, nodes.size());
  job.launched = now();
  cluster.start_daemons(nodes);
  await_all(
      nodes, [&](uint32_t node) { return survey.status(node).has_value(); }, "daemons", deadline);
  job.daemons_up = now();
}

void Company::start_processes(Nanos deadline) {
  const std::vector<uint32_t> nodes = cluster.joined_nodes();
  std::vector<uint32_t> slots;
  for (const uint32_t node : nodes)
    std::ranges::copy(plan.slots_of(node), std::back_inserter(slots));
  progress("{}: starting {} processes in {} hosts", job.name, slots.size(),
           cluster.hosts(nodes).size());
  for (const uint32_t set : board.script().watched) {
    for (const uint32_t slot : plan.first_members[set]) board.is_member(slot, set) = true;
  }
  cluster.start_hosts(nodes, PSET_ROLE_LAYOUT);
  const auto ready = [&](uint32_t slot) { return board.slot(slot).ready.load(); };
  await_all(
      slots, [&](uint32_t slot) { return ready(slot) != Nanos{}; }, "processes", deadline);
  for (const uint32_t slot : slots) job.ready = std::max(job.ready, ready(slot));
  progress("{}: started after {:.2f} s", job.name, to_seconds(job.ready - job.launched));
}

void Company::begin_load() {
  board.shared().start = job.start;
  if (!board.script().loads.empty()) Cluster::ring(cluster.hosts(cluster.joined_nodes()));
}

void Company::report_time(Nanos time) {
  agenda.at(job.start + time, [this, time] {
    if (now() > last_strike() + kProgressEvery) progress("{:7.3f} s", to_seconds(time));
    report_time(time + kProgressEvery);
  });
}

void Company::play_events(Casting& casting, Nanos from) {
  meter.begin();
  const auto is_witness = [&](uint32_t node) { return job.has_witness(node); };
  if (!plan.occurrences.empty() && std::ranges::any_of(cluster.joined_nodes(), is_witness)) {
    meter.keep_sampling();
  }
  director_.begin(casting, job.start, from);
  report_time((from / kProgressEvery + 1) * kProgressEvery);
  agenda.run_until(job.start + plan.scenario.duration);
  // The last strike may set off the round that another event waits for, and on a busy machine its
  // repair may take all the time that the promises allow. Or only the load brings that round.
  const auto is_wait_over = [&] {
    const bool may_come = last_strike() != job.start && now() < last_strike() + kSettleLimit;
    return !(director_.is_waiting() && may_come);
  };
  agenda.run_until(is_wait_over, kForever);
  board.shared().load_stopped = true;
  agenda.run_until([&] { return !director_.is_striking() && is_wait_over(); }, kForever);
  director_.end();
}

void Company::audit(Nanos deadline) {
  meter.end();
  const Children hosts = cluster.hosts(cluster.joined_nodes());
  job.nodes_run = cluster.joined_nodes().size();
  job.hosts_run = hosts.size();
  board.post({.kind = Order::Kind::kFinish});
  Cluster::ring(hosts);
  const auto finished = [&](const ChildPointer& host) {
    return !host->running() || board.slot(host->slots.front()).finished;
  };
  agenda.run_until([&] { return std::ranges::all_of(hosts, finished); }, deadline);
  journal.add(job);
}

void Company::silence() const { Cluster::silence(cluster.everything_on(cluster.joined_nodes())); }

}  // namespace pset::drill
