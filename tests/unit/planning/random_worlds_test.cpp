// Worlds on shared nodes under seeded faults and requests, held against a model that knows only
// what it has been answered. SEEDS in the environment says how many runs to make.
#include <cstdlib>
#include <random>

#include "directory/wholeness.hpp"
#include "ensemble.hpp"

namespace pset::test {
namespace {

constexpr uint32_t kPerNode = 4;
constexpr uint32_t kNodes = 9;
constexpr std::string_view kLayout = R"(
  end = "on-request"
  world = [{name = "m", copies = 6, first = 0, count = 3}, {name = "big", ranks = "18-23"},
           {name = "one", ranks = "24"}])";
// The same, with a union as a world and with sets that are no worlds.
constexpr std::string_view kTangledLayout = R"(
  end = "on-request"
  set = [{name = "sea", ranks = "18-20"}, {name = "air", ranks = "21-23"},
         {name = "big", union = ["sea", "air"]}, {name = "roots", ranks = "0,3,6,18"},
         {name = "pair", union = ["m.00", "m.01"]}]
  world = [{name = "m", copies = 6, first = 0, count = 3}, {set = "big"}])";

class Storm {
 public:
  explicit Storm(uint32_t seed)
      : job_(seed % 2 == 0 ? kLayout : kTangledLayout, kNodes * kPerNode, kPerNode), dice_(seed) {
    for (const auto& [name, world] : job_.directory.worlds()) running_[name] = {};
  }

  void run() {
    for (int step = 0; step < 150 && !testing::Test::HasFailure(); ++step) {
      const Directory before = job_.directory;
      touched_.clear();
      act();
      check(before);
      for (const auto& [name, model] : running_) {
        if (!job_.record(name).state.current && !is_short(name)) job_.meet(name);
      }
    }
    job_.ask(End{});
    EXPECT_EQ(job_.status(), status_);
  }

 private:
  struct Model {
    int64_t sealed = 0;  // the last commit that was answered with success
  };

  uint32_t below(size_t bound) { return static_cast<uint32_t>(dice_() % bound); }
  [[nodiscard]] bool is_short(const std::string& name) const {
    return job_.view().find(name)->members.vacancies() != 0;
  }
  void touch(uint32_t node) {
    for (const auto& [name, model] : running_) {
      for (const uint32_t id : ids_of(*job_.view().find(name))) {
        if (const auto slot = job_.directory.process(ProcessId(id));
            slot && slot->node.value == node)
          touched_.insert(name);
      }
    }
  }

  void act() {
    const uint32_t node = below(kNodes);
    switch (below(12)) {
      case 0:
        touch(node);
        return job_.lose(node);
      case 1:
      case 2:
        return job_.add_spares(node,
                               kPerNode - job_.directory.live_processes_on(NodeId(node)).size());
      case 3:
        job_.elect();
        return job_.settle();
      case 4:
        return job_.pass(6s);
      case 5:
        return start();
      case 6:
        job_.ask(Drain{.node = NodeId(node), .drained = false});
        return;
      default:
        if (running_.empty()) return;
        const std::string name = std::next(running_.begin(), below(running_.size()))->first;
        act_on(name);
    }
  }

  void start() {
    const std::string name = fmt::format("new.{}", job_.applied().value);
    const Outcome outcome = job_.ask(StartWorld{{name}, 1 + below(5), below(3)});
    EXPECT_TRUE(outcome.status == PSET_OK || outcome.status == PSET_CONFLICT) << outcome.message;
    if (outcome.status == PSET_OK) running_[name] = {};
  }

  void act_on(const std::string& name) {
    const Ids ids = ids_of(*job_.view().find(name));
    const uint32_t id = ids[below(ids.size())];
    const NodeId node = job_.directory.process(ProcessId(id)).value_or(ProcessRecord()).node;
    const uint32_t kind = below(10);
    if (kind < 4) touched_.insert(name);
    if (kind == 0) {
      job_.kill({id}, Cause::kFrozen);
    } else if (kind == 1) {
      end(name, below(4) == 0 ? 1 + static_cast<int>(below(9)) : 0);
    } else if (kind == 2) {
      const std::set<std::string> alone = touched_;
      touch(node.value);
      job_.ask(Swap{job_.current(name), "it crashes"}, 0, node.value);
      const auto suspects = [&](const auto& other) {
        return other.first != name && other.second.suspects.test(node);
      };
      if (std::ranges::none_of(job_.directory.worlds(), suspects)) touched_ = alone;
    } else if (kind == 3) {
      job_.ask(Drain{.node = node, .after = AfterCommit{job_.current(name)}});
    } else if (!is_short(name)) {
      EXPECT_THAT(job_.seal(name, ++running_[name].sealed), IsOk());
    }
  }

  void end(const std::string& name, int status) {
    EXPECT_THAT(job_.finish(name, status), IsOk());
    if (status_ == 0) status_ = status;
    running_.erase(name);
  }

  void check(const Directory& before) {
    const Directory& directory = job_.directory;
    std::set<uint32_t> held;
    size_t usable = 0;
    for (const ProcessId spare : directory.processes().spares())
      usable +=
          directory.drained().test(directory.process(spare).value_or(ProcessRecord()).node) ? 0 : 1;
    for (const auto& [name, model] : running_) {
      SCOPED_TRACE(job_.show(name));
      const SetPointer set = job_.view().find(name);
      const SetPointer old = before.view().find(name);
      EXPECT_EQ(job_.record(name).in_memory.value_or(MemoryCheckpoint()).id.number, model.sealed)
          << "a commit was answered and not logged, or is another world's";
      for (const uint32_t id : ids_of(*set)) {
        if (id == 0) continue;
        EXPECT_TRUE(held.insert(id).second) << "a slot is in two worlds";
        EXPECT_EQ(directory.world_of(ProcessId(id)), &job_.record(name));
        EXPECT_TRUE(!is_short(name) || (old && old->members.rank_of(ProcessId(id))))
            << "a spare is stranded in a short world";
      }
      EXPECT_TRUE(!is_short(name) || set->members.vacancies() > usable) << "spares are left idle";
      if (old && old->members.vacancies() == 0 && !touched_.contains(name)) {
        EXPECT_EQ(set->id, old->id) << "a world that nothing touched must restart";
      }
    }
    EXPECT_EQ(directory.live_count(), held.size() + directory.spare_count()) << "a slot is lost";
    EXPECT_EQ(job_.status(), -1);
    const std::string stored = encode(directory);
    EXPECT_TRUE(encode(decode<Directory>(stored).value()) == stored);
  }

  Ensemble job_;
  std::mt19937 dice_;
  std::map<std::string, Model> running_;
  std::set<std::string> touched_;  // by the last step
  int status_ = 0;
};

TEST(RandomWorlds, KeepTheirOwnCommitsSlotsAndAttempts) {
  const char* seeds = std::getenv("SEEDS");
  const uint32_t last = seeds != nullptr ? std::stoul(seeds) : 100;
  for (uint32_t seed = 1; seed <= last && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Storm(seed).run();
  }
}

}  // namespace
}  // namespace pset::test
