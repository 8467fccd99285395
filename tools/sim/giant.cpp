#include "sim/giant.hpp"

#include <list>

#include "sim/cluster.hpp"
#include "sim/violation.hpp"

namespace pset::sim {
namespace {

constexpr uint32_t kNodesPerRack = 16;
constexpr uint32_t kMostInACabinet = 8 * kNodesPerRack;
constexpr Duration kStageLimit = 300s;
constexpr const char* kWorld = "world";

// A daemon's reply, and a wave on its last hop.
bool is_of_a_leaf(const Message& message) {
  if (const auto* up = std::get_if<Up>(&message.body)) return up->tally.alive.count() == 1;
  const auto* down = std::get_if<Down>(&message.body);
  return down && down->arc.end - down->arc.begin == 1;
}

class Giant {
 public:
  Giant(const GiantOptions& options, std::function<void(const std::string&)> tell)
      : options_(options),
        tell_(std::move(tell)),
        cluster_(1,
                 {.nodes = options.nodes,
                  .nodes_per_rack = kNodesPerRack,
                  .settings = {.retire_after = 1s},
                  .loop_time = 1ms,
                  .compaction = {.period_bytes = SIZE_MAX / 4},
                  .giant = true},
                 nullptr) {
    cluster_.on_change = [this](const Change& change) { outcomes_ += change.attached.size(); };
    cluster_.on_send = [this](const Message& message) { weigh(message); };
  }

  GiantReport run() {
    require(options_.nodes >= 8, "it takes 8 nodes or more");
    stage("launch", [&] { launch(); });
    const uint32_t cabinet = std::min(kMostInACabinet, options_.nodes / 8);
    stage(fmt::format("lose {} nodes, among them the coordinator", cabinet),
          [&] { lose_oldest(cabinet); });
    stage("refill them", [&] { add(cabinet); });
    for (uint32_t round = 1; round <= options_.replacements; ++round) {
      for (const uint32_t half : {options_.nodes / 2, options_.nodes - options_.nodes / 2}) {
        stage(fmt::format("replacement {}, add {}", round, half), [&] { add(half); });
        stage(fmt::format("replacement {}, lose {}", round, half), [&] { lose_oldest(half); });
      }
    }
    measure_idle_leaves();
    report_.seats = roster().seats();
    report_.highest_process = directory().processes().highest();
    return report_;
  }

 private:
  // What stands in for a desk, until all of its node's processes have attached.
  struct Launcher {
    Machine machine;
    uint32_t launch;
    Spell sent_in;
    size_t sent_after = 0;  // outcomes
    RequestId request;
  };

  void stage(const std::string& name, const std::function<void()>& play) {
    const Time start = timeline_.now();
    play();
    tell_(fmt::format(
        "{}: {:.2f} simulated s; {} voters in {} seats, {} live processes, {} "
        "vacant ranks, {} entries",
        name, seconds(timeline_.now() - start), roster().voters().count(), roster().seats(),
        directory().live_count(), world()->members.vacancies(), cluster_.ledger().last().value));
  }

  void launch() {
    for (Daemon& daemon : cluster_.daemons()) start(daemon, 0);
    const uint32_t ranks = options_.nodes * options_.processes_per_node;
    cluster_.init(0, {.sets = {{.name = kWorld, .ranks = {{0, ranks, 1}}}}});
    await("the launch", [&] { return is_settled(); });
  }

  // The log up to the last join stands in for a snapshot. They fetch the rest.
  void add(uint32_t count) {
    ++launches_;
    Write past{.commit = std::exchange(last_join_, cluster_.ledger().last()), .first = Index(1)};
    for (Index index(1); index <= past.commit; index = index.next()) {
      past.entries.push_back(cluster_.daemon(oldest_).disk().read(index).value());
      past.term = past.entries.back()->term;
    }
    for (; count > 0; --count) {
      Daemon& daemon = cluster_.add_machine();
      daemon.disk().begin(past);
      daemon.disk().sync();
      start(daemon, launches_);
    }
    await("a join", [&] { return is_settled(); });
  }

  void lose_oldest(uint32_t count) {
    for (; count > 0; --count) {
      Daemon& daemon = cluster_.daemon(oldest_++);
      daemon.crash(Daemon::Exit::kPowerLost);
      daemon.disk() = Disk();
    }
    await("a loss", [&] { return is_settled(); });
  }

  void start(Daemon& daemon, uint32_t launch) {
    daemon.start();
    Launcher& launcher = launchers_.emplace_back(Launcher{daemon.machine(), launch});
    launcher.request = RequestId(cluster_.random().next());
  }

  // Just the living have processes; ranks are vacant, and dead seats left, only for want of nodes;
  // and every daemon knows all that.
  [[nodiscard]] bool is_settled() {
    const uint32_t living = cluster_.size() - oldest_;
    const uint32_t lacking = options_.nodes - std::min(options_.nodes, living);
    if (!launchers_.empty() || !world() ||
        directory().live_count() != living * options_.processes_per_node ||
        world()->members.vacancies() != lacking * options_.processes_per_node ||
        roster().voters().count() != living + lacking) {
      return false;
    }
    return std::all_of(
        cluster_.daemons().begin() + oldest_, cluster_.daemons().end(),
        [&](const Daemon& daemon) { return daemon.node().applied() == cluster_.ledger().last(); });
  }

  void await(const char* what, const std::function<bool()>& done) {
    const auto attach_and_look = [&] {
      launchers_.remove_if([&](Launcher& launcher) { return attach(launcher); });
      return done();
    };
    const bool in_time = timeline_.run_until(attach_and_look, kStageLimit, 10ms);
    require(in_time, "{} does not end: {} nodes wait to attach, with {} voters and {} processes",
            what, launchers_.size(), roster().voters().count(), directory().live_count());
  }

  // True once all have. Like a desk, it asks again in a new spell, and when the coordinator may
  // have taken its requests for repeats.
  bool attach(Launcher& launcher) {
    Daemon& daemon = cluster_.daemon(launcher.machine);
    Node& node = daemon.node();
    const std::optional<NodeId> seat = node.self();
    if (!seat) return false;
    const uint32_t attached = directory().processes().live_count_on(*seat);
    if (attached == options_.processes_per_node) return true;
    const bool sent =
        launcher.sent_in == node.spell() && outcomes_ < launcher.sent_after + kRememberedOutcomes;
    if (sent || node.applied() != cluster_.ledger().last() || !node.can_submit({})) return false;
    launcher.sent_in = node.spell();
    launcher.sent_after = outcomes_;
    daemon.post([&] {
      const Attach attach{
          .label = {launcher.launch, launcher.machine * options_.processes_per_node},
          .followers = options_.processes_per_node - 1};
      node.submit(daemon.now(), {.id = launcher.request, .base = node.applied(), .action = attach});
    });
    return false;
  }

  void weigh(const Message& message) {
    if (leaf_bytes_ && is_of_a_leaf(message)) *leaf_bytes_ += encode(message).size();
    const auto* down = std::get_if<Down>(&message.body);
    if (down && std::holds_alternative<Vote>(down->wave->question)) {
      report_.largest_vote_bytes = std::max(report_.largest_vote_bytes, encode(message).size());
    }
  }

  // Every beat then names two seats at the ends of the roster.
  void measure_idle_leaves() {
    for (const Machine machine : {oldest_ + 1, Machine(cluster_.size() - 1)}) {
      cluster_.daemon(machine).crash(Daemon::Exit::kPowerLost);
    }
    timeline_.run_for(5s);
    leaf_bytes_ = 0;
    timeline_.run_for(1s);
    const Machines leaves = cluster_.select(
        [](const Daemon& daemon) { return daemon.running() && daemon.status().children == 0; });
    report_.idle_leaf_bytes_per_s = static_cast<double>(*leaf_bytes_) / leaves.size();
  }

  [[nodiscard]] const Roster& roster() { return cluster_.ledger().roster(); }
  [[nodiscard]] const Directory& directory() { return cluster_.daemon(oldest_).node().directory(); }
  [[nodiscard]] SetPointer world() { return directory().view().find(kWorld); }

  GiantOptions options_;
  std::function<void(const std::string&)> tell_;
  Cluster cluster_;
  Timeline& timeline_ = cluster_.timeline();
  std::list<Launcher> launchers_;
  Machine oldest_ = 0;  // that lives
  uint32_t launches_ = 0;
  Index last_join_;
  size_t outcomes_ = 0;
  std::optional<size_t> leaf_bytes_;  // while they are counted
  GiantReport report_;
};

}  // namespace

GiantReport run_giant(const GiantOptions& options,
                      const std::function<void(const std::string&)>& tell) {
  return Giant(options, tell).run();
}

}  // namespace pset::sim
