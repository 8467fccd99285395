// Random faults in the two seconds round an ousting, aimed at the ousted node, one of its peers and
// the coordinator. pset-sim spreads its faults too widely to meet most rules of extensions.
#include <cstdlib>

#include "stage.hpp"

namespace pset::sim {
namespace {

constexpr uint32_t kNodes = 7;
constexpr Duration kSpan = 2s;

class Mix {
 public:
  explicit Mix(uint64_t seed) : random_(seed) {
    std::vector<Pending> meetings;
    for (Process* rank : stage_.attach_ranks(kNodes))
      meetings.push_back(stage_.start(*rank, RebuildCall{"ocean"}));
    for (const Pending& meeting : meetings) stage_.finish(meeting);
    for (const Machine machine : all_) stage_.population.excuse(machine);
    stage_.run_for(random_.between(1s, 1100ms));
  }

  // LeaseCheck throws if a lease outlasts the wait for it.
  void play() {
    for (uint64_t faults = 2 + random_.below(6); faults > 0; --faults)
      within(kSpan, [this] { strike(); });
    within(kSpan, [this] { declare_dead(); });
    stage_.run_for(3 * kSpan);
  }
  [[nodiscard]] bool has_ousted() const { return stage_.version("ocean") > 1; }

 private:
  void within(Duration span, Timeline::Action action) {
    stage_.cluster.timeline().after(random_.between(0s, span), std::move(action));
  }

  void declare_dead() {
    Bitmap nodes;
    nodes.set(NodeId(victim_));
    if (random_.chance(0.2)) nodes.set(NodeId(peer_));
    const Machine through = random_.pick(stage_.cluster.all_but({victim_, peer_, chief_}));
    stage_.staff.submit(through, DeclareDead{nodes});
  }

  void strike() {
    const auto target = random_.pick<Machine>({victim_, victim_, peer_, peer_, chief_});
    if (random_.chance(0.55)) return cut();
    if (random_.chance(0.5)) {
      return stage_.cluster.network().set_queue(target, random_.chance(0.5),
                                                random_.between(0s, 700ms));
    }
    Daemon& daemon = stage_.daemon(target);
    if (!daemon.awake()) return;
    if (random_.chance(0.4)) {
      daemon.pause();
      within(1s, [&daemon] { daemon.resume(); });
    } else {
      stage_.kill_daemon(target);
      within(100ms, [&daemon] { daemon.start(); });
    }
  }

  void cut() {
    const auto side = random_.pick<Machines>({{victim_}, {peer_}, {victim_, peer_}});
    const Machines rest = stage_.cluster.all_but(random_.pick<Machines>({side, {victim_, peer_}}));
    const bool both_ways = random_.chance(0.6);
    const Network::CutId made = random_.chance(0.5) ? stage_.cluster.cut(side, rest, both_ways)
                                                    : stage_.cluster.cut(rest, side, both_ways);
    if (random_.chance(0.5)) within(1s, [this, made] { stage_.cluster.mend(made); });
  }

  Random random_;
  Stage stage_{{.nodes = kNodes,
                .settings = {.fanout = random_.pick<uint32_t>({2, 8})},
                .sync_time = random_.pick<Duration>({1ms, 1ms, 100ms})},
               ocean_of(kNodes)};
  Machines all_ = stage_.cluster.all_but({});
  Machine chief_ = stage_.coordinator();
  Machine victim_ = random_.pick(all_);
  Machine peer_ = random_.pick(stage_.cluster.all_but({victim_}));
};

// Set PSET_SIM_MIXES for a longer run.
TEST(LeasesInMixedFaults, EndBeforeAnyDaemonsWait) {
  constexpr uint64_t kFirstSeed = 43'800'001;
  const char* wanted = std::getenv("PSET_SIM_MIXES");
  const uint64_t mixes = wanted ? std::stoul(wanted) : 500;
  uint64_t oustings = 0;
  for (uint64_t seed = kFirstSeed; seed < kFirstSeed + mixes; ++seed) {
    Mix mix(seed);
    EXPECT_NO_THROW(mix.play()) << "seed " << seed;
    oustings += mix.has_ousted() ? 1 : 0;
  }
  EXPECT_GT(oustings, mixes / 2);
}

}  // namespace
}  // namespace pset::sim
