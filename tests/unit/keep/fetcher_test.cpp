#include "keep/fetcher.hpp"

#include <gtest/gtest.h>

namespace pset::keep {
namespace {

TEST(Fetcher, FindsAPartThatALeaverDepositedWithASpareThatHadAnswered) {
  const Address leaver(1);
  const Address spare(2);
  Placement placement;
  Fetcher fetcher({Version(1), 10}, {0}, placement, 1);
  std::optional<Address> fetched_from;
  for (uint32_t survey = 0; survey < 2 * Fetcher::kSurveysUntilGone && !fetched_from; ++survey) {
    fetcher.surveyed({{leaver, false}, {spare, true}});
    ASSERT_FALSE(fetcher.missing().has_value());
    std::vector<Effect> effects;
    fetcher.flush(survey * Fetcher::kSurveyInterval, effects);
    for (const Effect& effect : effects) {
      if (const auto* fetch = std::get_if<Fetch>(&effect)) fetched_from = fetch->from;
      const auto* ask = std::get_if<Ask>(&effect);
      if (ask && ask->peer == leaver) fetcher.answered(leaver, fail(PSET_UNREACHABLE, "gone"));
      if (ask && ask->peer == spare) {
        Runs held;
        if (survey > 0) append(held, 0);
        fetcher.answered(spare, held);
      }
    }
  }
  EXPECT_TRUE(fetched_from == spare);
}

// Nobody answers. Gives the survey after which each launcher was asked.
std::map<Address, uint32_t> ask_all(const std::vector<Peer>& peers) {
  Placement placement;
  Fetcher fetcher({Version(1), 10}, {0}, placement, 1);
  std::map<Address, uint32_t> asked;
  for (uint32_t survey = 1; survey <= 3; ++survey) {
    fetcher.surveyed(peers);
    std::vector<Effect> effects;
    fetcher.flush(survey * Fetcher::kSurveyInterval, effects);
    for (const Effect& effect : effects) {
      if (const auto* ask = std::get_if<Ask>(&effect)) asked[ask->peer] = survey;
    }
  }
  return asked;
}

TEST(Fetcher, SilentLaunchersThatAreOutOfTheJobHoldUpNoQuestionForLong) {
  std::vector<Peer> peers;
  for (uint32_t node = 1; node <= 300; ++node) peers.push_back({Address(node), node == 300});
  const std::map<Address, uint32_t> asked = ask_all(peers);
  ASSERT_EQ(asked.size(), peers.size());
  EXPECT_EQ(asked.at(Address(300)), 1);
}

}  // namespace
}  // namespace pset::keep
