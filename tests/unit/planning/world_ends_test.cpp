// Worlds that the planner ends, the meetings that it holds back meanwhile, and worlds' root ports.
#include "directory/wholeness.hpp"
#include "ensemble.hpp"

namespace pset::test {
namespace {

using How = RanksEnded::How;

constexpr std::string_view kDeclared = R"(world = [{name = "w", ranks = "0-1"}])";
constexpr std::string_view kUndeclared = R"(set = [{name = "w", ranks = "0-1"}])";
constexpr std::string_view kShrinking =
    R"(set = [{name = "w", ranks = "0-1", on_failure = "shrink"}])";

// The world w@1 has a rank on nodes 0 and 1. The first has finished, and then lost its node.
class Finishing : public Ensemble {
 public:
  Finishing(std::string_view layout, uint32_t spares) : Ensemble(layout, 2 + spares, 1) {
    if (!directory.declares_worlds()) meet("w");
    tell(0, How::kDispensable);
    lose(0);
  }

  void tell(uint32_t node, How how) {
    EXPECT_THAT(ask(WorldNote{at("w", 1), RanksEnded{how, 2}}, 0, node), IsOk());
  }
};

TEST(AFinishingWorld, EndsWithItsLastNodeThoughThatHasComeToTheNextMeeting) {
  for (const std::string_view layout : {kDeclared, kUndeclared, kShrinking}) {
    for (const uint32_t spares : {0, 1}) {
      Finishing job(layout, spares);
      job.meet("w");
      EXPECT_EQ(job.status(), -1);
      job.tell(1, How::kFinished);
      EXPECT_EQ(job.status(), 0) << layout << spares;
      EXPECT_EQ(job.record("w").state.restarts, 0);
    }
  }
}

TEST(AFinishingWorld, EndsAtALossIfAllOfItsNodesHadFinished) {
  Ensemble job(kDeclared, 2, 1);
  job.ask(WorldNote{at("w", 1), RanksEnded{How::kDispensable, 2}}, 0, 0);
  job.ask(WorldNote{at("w", 1), RanksEnded{How::kFinished, 2}}, 0, 1);
  job.lose(0);
  EXPECT_EQ(job.status(), 0);
}

TEST(AFinishingWorld, MeetsAgainAsSoonAsANodeHasFailed) {
  Finishing job(kDeclared, 1);
  job.meet("w");
  EXPECT_EQ(job.record("w").state.set, at("w", 1));
  job.tell(1, How::kUnfinished);
  EXPECT_EQ(job.record("w").state.set, at("w", 2));
  EXPECT_EQ(job.status(), -1);
}

TEST(AFinishingWorld, CommitsUntilItsAttemptIsOver) {
  Finishing job(kUndeclared, 1);
  EXPECT_THAT(job.ask(Keep{at("w", 1), 100}), IsOk());
  job.tell(1, How::kUnfinished);
  EXPECT_THAT(job.ask(Keep{at("w", 1), 101}), IsRefused(PSET_SUPERSEDED, "no longer current"));
}

TEST(AFinishingWorld, SignalsItsRanksByTheirOldNumbers) {
  Finishing job(kShrinking, 0);
  EXPECT_THAT(job.ask(WorldNote{at("w", 1), SignalAsked{SIGUSR1, "w"}}), IsOk());
  EXPECT_EQ(expand(job.record("w").state.signals.at(0).ranks), (Ids{0, 1}));
}

TEST(AFinishingWorld, IsNotHeldToTheMeetingLimit) {
  for (const Ids& finished : {Ids{1}, Ids{1, 2}}) {
    Ensemble job("meeting_limit = '2s'\nworld = [{name = 'w', ranks = '0-2'}]", 4, 1);
    job.arrive(at("w", 1), 2, finished);
    for (int second = 0; second < 10; ++second) job.pass(1s);
    EXPECT_EQ(job.show("w"), "w@1: 1 2 3");
  }
}

TEST(EmptiedWorlds, EndInTheEntryThatEmptiesThemAndAskForARequeue) {
  Ensemble job(R"(world = [{name = "m", copies = 3, first = 0, count = 1, on_failure = "shrink"}]
                  set = [{name = "some", union = ["m.00", "m.02"]}])",
               3, 2);
  const Index before = job.applied();
  job.lose(0);
  EXPECT_EQ(job.applied(), before.next());
  for (const std::string name : {"m.00", "m.01"}) {
    EXPECT_EQ(job.record(name).end.value_or(End()).status, 75);
    EXPECT_TRUE(has_world_ended(job.view(), name));
  }
  EXPECT_FALSE(has_world_ended(job.view(), "m.02"));
  job.finish("m.02");
  EXPECT_EQ(job.status(), 75);
}

TEST(LostOutput, CostsAWorldItsStatus0BeforeOrAfterItsEnd) {
  Ensemble job("end = 'on-request'\nworld = [{name = 'm', copies = 2, first = 0, count = 1}]", 2,
               2);
  job.finish("m.00");
  job.ask(Supervision{.stake = Stake::kRanks, .lost_outputs = {"m.00", "m.01", "unknown"}});
  job.finish("m.01");
  for (const std::string name : {"m.00", "m.01"})
    EXPECT_EQ(job.record(name).end.value_or(End()).status, kResultsLost);
}

TEST(RootPorts, DifferAmongTheWorldsOfANode) {
  Ensemble job("world = [{name = 'm', copies = 1000, first = 0, count = 1}]", 1000, 1000);
  for (int copy = 100; copy < 200; ++copy) {
    const std::string name = fmt::format("m.{}", copy);
    job.planner->submit({.action = Renew{job.current(name)}});
    job.settle();
    job.meet(name);
  }
  std::set<uint32_t> pairs;
  for (const auto& [name, world] : job.directory.worlds()) pairs.insert(world.state.root_port / 2);
  EXPECT_EQ(pairs.size(), 1000);
}

}  // namespace
}  // namespace pset::test
