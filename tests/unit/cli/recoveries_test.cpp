#include "cli/history/recoveries.hpp"

#include <gmock/gmock.h>

#include "directory/slot.hpp"

namespace pset::cli {
namespace {

using namespace std::chrono_literals;
using enum Recovery::State;

class RecoveriesTest : public testing::Test {
 protected:
  void publish(Duration time, const std::string& name, const Slots& slots) {
    const Change change{.sets = {{.set = {name, view_.last_version(name).next()},
                                  .whole = true,
                                  .splices = {{.inserted = to_runs(slots)}},
                                  .digest = digest_of(slots),
                                  .epoch = view_.epoch().next()}}};
    ASSERT_TRUE(view_.apply(index_ = index_.next(), change));
    recoveries_.advance(time, change, view_);
  }

  void meet(Duration time, const std::string& name) {
    const Change change{.met = {{view_.find(name)->id, view_.meetings(name) + 1}}};
    ASSERT_TRUE(view_.apply(index_ = index_.next(), change));
    recoveries_.advance(time, change, view_);
  }

  Recovery outcome() { return std::move(recoveries_).finish(view_).at(0); }

  View view_;
  Index index_;
  Recoveries recoveries_{[](const Set& set) { return set.members.vacancies() > 0; }};
};

TEST_F(RecoveriesTest, OneComponentsMeetingDoesNotSpeakForAnother) {
  for (const char* name : {"ocean", "ice"}) {
    publish(0s, name, {1});
    meet(0s, name);
  }
  recoveries_.add_fault(1s, {{"ocean"}, {"ice"}});
  meet(2s, "ocean");
  EXPECT_EQ(Recoveries(recoveries_).finish(view_)[0].state, kUnmet);
  meet(9s, "ice");
  EXPECT_EQ(outcome().taken, 8s);
}

TEST_F(RecoveriesTest, AMeetingDoesNotCountWhileAnotherSetOfTheProcessIsVacant) {
  publish(0s, "pool", {2});
  publish(0s, "ocean", {vacancy_of(ProcessId(1))});
  recoveries_.add_fault(1s, {{"pool", "ocean"}});
  meet(2s, "pool");
  EXPECT_EQ(Recoveries(recoveries_).finish(view_)[0].state, kBroken);
  publish(60s, "ocean", {3});
  EXPECT_EQ(outcome().taken, 59s);
}

TEST_F(RecoveriesTest, EachSetThatMetRegularlyMustMeetAgain) {
  for (const char* name : {"start", "ocean", "io"}) publish(0s, name, {1});
  for (const char* name : {"start", "ocean", "ocean", "io", "io"}) meet(0s, name);
  recoveries_.add_fault(1s, {{"start", "ocean", "io"}}, view_);
  meet(2s, "ocean");
  EXPECT_EQ(Recoveries(recoveries_).finish(view_)[0].state, kUnmet);
  meet(5s, "io");
  EXPECT_EQ(outcome().taken, 4s);
}

TEST_F(RecoveriesTest, ASetThatStoppedMeetingIsRepairedOnceTheProgramHasFinished) {
  publish(0s, "spin-up", {1});
  for (const Duration time : {0s, 1s}) meet(time, "spin-up");
  recoveries_.add_fault(2s, {{"spin-up"}}, view_);
  EXPECT_EQ(Recoveries(recoveries_).finish(view_)[0].state, kUnmet);
  EXPECT_EQ(Recoveries(recoveries_).finish(view_, true)[0].state, kRepaired);
}

TEST_F(RecoveriesTest, ASetThatNeverMeetsIsOnlyRepaired) {
  publish(0s, "ocean", {1});
  recoveries_.add_fault(1s, {{"ocean"}});
  EXPECT_EQ(outcome().state, kRepaired);
}

TEST_F(RecoveriesTest, TheLossOfASpareNeedsNone) {
  recoveries_.add_fault(1s, {std::vector<std::string>()});
  EXPECT_EQ(outcome().state, kNotNeeded);
}

}  // namespace
}  // namespace pset::cli
