#include "run/play.hpp"

#include "rig/system.hpp"
#include "run/director.hpp"
#include "run/progress.hpp"

namespace pset::drill {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kStartLimit = 120s;
constexpr Nanos kProgressEvery = 5s;
// After the last strike: time for a silence to be noticed, beyond the node timeout.
constexpr Nanos kNoticeMargin = 1500ms;
constexpr Nanos kSettleLimit = kCatchUpLimit + 500ms;
constexpr Nanos kLeastSettleTime = 3s;
constexpr Nanos kCalmFor = 100ms;
constexpr Nanos kFinishLimit = 15s;

Script make_script(const Plan& plan) {
  const Scenario& scenario = plan.scenario;
  Script script{{scenario.name, scenario.seed, scenario.cluster, scenario.all_nodes(), plan.sets,
                 plan.groups, scenario.expect}};
  for (const Load& load : scenario.loads) {
    if (load.rate_per_s < 1e-6) continue;
    script.loads.push_back({load.op, from_seconds(1 / load.rate_per_s),
                            static_cast<uint32_t>(std::lround(load.zipf * 1000)), load.from,
                            std::min(load.until, scenario.duration)});
  }
  for (const Event& event : scenario.events) {
    const auto set = event.victims.set;
    if (set && std::ranges::count(script.watched, *set) == 0) script.watched.push_back(*set);
  }
  return script;
}

class Performance {
 public:
  Performance(const Plan& plan, const Folders& folders)
      : plan_(plan),
        agenda_([this] { on_signal(); }),
        journal_(folders.journals() / "drill"),
        board_(Board::create(folders.board(), make_script(plan))),
        job_(board_.script().job),
        faults_(journal_),
        cluster_(plan, folders, board_, faults_),
        injector_(plan, folders, cluster_, faults_),
        survey_(folders, board_, cluster_, faults_, injector_.controls()),
        meter_(agenda_, journal_, board_, cluster_, survey_),
        director_({plan, agenda_, journal_, board_, cluster_, injector_, survey_, meter_}) {}

  void run() {
    start_daemons();
    start_processes();
    play_events();
    settle();
    finish();
  }

 private:
  void on_signal() {
    director_.watch_gates();
    for (const Crash& crash : cluster_.reap()) {
      if (job_.start == Nanos{}) throw std::runtime_error(crash.what);
      progress("{:7.3f} s  {}", to_seconds(crash.time - job_.start), crash.what);
      if (!injector_.has_full_disk(crash.node)) journal_.add(crash);
    }
  }

  // Waits until `is_done` has held for each of `items`.
  void await_all(std::vector<uint32_t> items, const std::function<bool(uint32_t)>& is_done,
                 std::string_view what) {
    const auto all_done = [&] {
      while (!items.empty() && is_done(items.back())) items.pop_back();
      return items.empty();
    };
    while (!agenda_.run_until(all_done, now() + kProgressEvery)) {
      std::erase_if(items, is_done);
      const std::string waiting = fmt::format("waiting for {} {}: {:.60}", items.size(), what,
                                              format_ranges(to_runs(items)));
      if (now() > job_.launched + kStartLimit) throw std::runtime_error("gave up " + waiting);
      progress("{}", waiting);
    }
  }

  void start_daemons() {
    const std::vector<uint32_t> nodes = sequence(0, job_.cluster.first_nodes());
    progress("{}: starting {} daemons", job_.name, nodes.size());
    job_.launched = now();
    cluster_.start_daemons(nodes);
    await_all(
        nodes, [&](uint32_t node) { return survey_.status(node).has_value(); }, "daemons");
    job_.daemons_up = now();
    cluster_.init_job();
  }

  void start_processes() {
    const std::vector<uint32_t> nodes = cluster_.joined_nodes();
    const std::vector<uint32_t> slots = sequence(0, nodes.size() * job_.cluster.processes_per_node);
    progress("{}: starting {} processes in {} hosts", job_.name, slots.size(),
             cluster_.hosts(nodes).size());
    for (const uint32_t set : board_.script().watched) {
      for (const uint32_t slot : plan_.first_members[set]) board_.is_member(slot, set) = true;
    }
    cluster_.start_hosts(nodes, PSET_ROLE_LAYOUT);
    const auto ready = [&](uint32_t slot) { return board_.slot(slot).ready.load(); };
    await_all(
        slots, [&](uint32_t slot) { return ready(slot) != Nanos{}; }, "processes");
    for (const uint32_t slot : slots) job_.start = std::max(job_.start, ready(slot));
    progress("{}: started after {:.2f} s", job_.name, to_seconds(job_.start - job_.launched));
  }

  void report_time(Nanos time) {
    agenda_.at(job_.start + time, [this, time] {
      if (now() > director_.last_strike() + kProgressEvery) progress("{:7.3f} s", to_seconds(time));
      report_time(time + kProgressEvery);
    });
  }

  void play_events() {
    board_.shared().start = job_.start;
    if (!board_.script().loads.empty()) Cluster::ring(cluster_.hosts(cluster_.joined_nodes()));
    injector_.copy_disks();
    // The first meeting belongs to the start-up, and is left in peace unless an event is due.
    const Nanos first = plan_.occurrences.empty() ? kLeastSettleTime : plan_.occurrences[0].at / 2;
    agenda_.run_until([&] { return is_calm(); }, job_.start + std::min(first, kLeastSettleTime));
    meter_.begin();
    if (!plan_.occurrences.empty()) meter_.keep_sampling();
    director_.begin(job_.start);
    report_time(kProgressEvery);
    agenda_.run_until(job_.start + plan_.scenario.duration);
    board_.shared().load_stopped = true;
    agenda_.run_until([&] { return !director_.is_striking(); }, kForever);
    // An event at the very end may set off the round that another waits for.
    agenda_.run_until(now() + kCalmFor);
    director_.end();
  }

  // Every connected process holds the same view, and none is in a meeting that can be completed.
  bool is_calm() {
    std::optional<uint64_t> common;
    return std::ranges::all_of(survey_.connected_slots(), [&](uint32_t slot) {
      const SlotState& state = board_.slot(slot);
      const uint64_t epoch = state.epoch;
      if (!common) common = epoch;
      return epoch != 0 && epoch == common && !state.rebuilding;
    });
  }

  // Late events get the time that the promises allow them, and no more.
  void settle() {
    const Nanos notice = std::min(job_.cluster.node_timeout + kNoticeMargin, kSettleLimit);
    if (!plan_.occurrences.empty()) agenda_.run_until(director_.last_strike() + notice);
    Nanos calm_since = now();
    const auto stays_calm = [&] {
      if (!is_calm()) calm_since = now();
      return now() >= calm_since + kCalmFor;
    };
    agenda_.run_until(stays_calm,
                      std::max(director_.last_strike() + kSettleLimit, now() + kLeastSettleTime));
    meter_.sample();
    job_.end = now();
  }

  void finish() {
    meter_.end();
    const Children hosts = cluster_.hosts(cluster_.joined_nodes());
    job_.nodes_run = cluster_.joined_nodes().size();
    job_.hosts_run = hosts.size();
    board_.post({.kind = Order::Kind::kFinish});
    Cluster::ring(hosts);
    const auto finished = [&](const ChildPointer& host) {
      return !host->running() || board_.slot(host->slots.front()).finished;
    };
    agenda_.run_until([&] { return std::ranges::all_of(hosts, finished); }, now() + kFinishLimit);
    journal_.add(job_);
    // Stopped first, nothing sees or logs the others' deaths.
    Cluster::silence(cluster_.everything_on(cluster_.joined_nodes()));
  }

  const Plan& plan_;
  Agenda agenda_;
  Journal journal_;
  Board board_;
  Job job_;
  FaultLog faults_;
  Cluster cluster_;
  Injector injector_;
  Survey survey_;
  Meter meter_;
  Director director_;
};

}  // namespace

void play(const Plan& plan, const Folders& folders) { Performance(plan, folders).run(); }

}  // namespace pset::drill
