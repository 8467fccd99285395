// The leases of nodes that two declared worlds share. LeaseCheck is on throughout.
#include "stage.hpp"

namespace pset::sim {
namespace {

// Each of five nodes has one rank of each world, and both worlds have met.
class SharedNodes : public testing::Test {
 protected:
  SharedNodes() {
    std::vector<Pending> meetings;
    meetings.reserve(ranks.size());
    for (size_t rank = 0; rank < ranks.size(); ++rank)
      meetings.push_back(stage.start(*ranks[rank], RebuildCall{rank < 5 ? "a" : "b"}));
    for (const Pending& meeting : meetings) EXPECT_EQ(stage.finish(meeting).status, PSET_OK);
    stage.run_for(3s);
  }

  const Directory& directory() { return stage.daemon(other).node().directory(); }
  // Until later ranks may start.
  Duration wait() {
    Daemon& daemon = stage.daemon(other);
    return std::max(daemon.node().lease().clear_at - daemon.now(), Duration());
  }
  void end(Version version) {
    stage.staff.submit(other, EndWorld{{"a", version}});
    ASSERT_TRUE(stage.eventually([&] { return directory().world("a")->end.has_value(); }));
  }

  Stage stage{{.nodes = 5},
              {.sets = {{"a", {{0, 5, 1}}}, {"b", {{5, 5, 1}}}}, .worlds = {{"a"}, {"b"}}}};
  std::vector<Process*> ranks = stage.attach_ranks(10);
  Machine victim = stage.leaves().at(0);
  Machine other = stage.leaves().at(1);
};

TEST_F(SharedNodes, ALossEndsBothWorldsInOneEntryWhichWaitsForTheLease) {
  stage.population.excuse(victim);
  stage.staff.submit(other, DeclareDead{Drain{NodeId(victim)}.nodes()});
  ASSERT_TRUE(stage.eventually([&] { return !directory().world("a")->state.current; }));
  EXPECT_EQ(directory().world("a")->changed_at, directory().world("b")->changed_at);
  EXPECT_FALSE(directory().world("b")->state.current);
  EXPECT_GT(wait(), 0s);
  stage.run_for(5s);
}

TEST_F(SharedNodes, AnOperatorsEndWaitsForTheLeasesAndLeavesTheOtherWorldRunning) {
  end(Version());
  EXPECT_GT(wait(), 0s);
  stage.run_for(5s);
  EXPECT_TRUE(directory().world("b")->state.current);
}

TEST_F(SharedNodes, ALaunchersEndMakesNobodyWait) {
  end(Version(1));
  EXPECT_EQ(wait(), 0s);
  stage.run_for(5s);
  EXPECT_TRUE(directory().world("b")->state.current);
}

}  // namespace
}  // namespace pset::sim
