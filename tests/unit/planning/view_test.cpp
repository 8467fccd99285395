#include <thread>

#include "job.hpp"

namespace pset::test {
namespace {

TEST(View, CopyIsUnaffectedByLaterChanges) {
  Job job(kCoupled, 7);
  const View copy = job.view();
  const std::string before = copy.snapshot();
  job.kill({1});
  job.arrive(at("ice", 1), 1, {4, 5, 6});
  job.publish({create("x", {2}), edit(EditKind::kDelete, at("coupled", 2))});
  EXPECT_EQ(job.view().meetings("ice"), 1);
  EXPECT_EQ(copy.snapshot(), before);
}

TEST(View, IsReadAndDroppedByOtherThreadsWhileTheOriginalChanges) {
  Job job(kCoupled, 6);
  std::vector<std::jthread> readers;
  for (uint64_t version = 1; version <= 50; ++version) {
    readers.emplace_back([version, copy = job.view()]() mutable {
      EXPECT_EQ(std::exchange(copy, {}).find("ocean")->id, at("ocean", version));
    });
    job.ask(Renew{at("ocean", version)});
  }
}

TEST(View, AUnionWithoutItsParentIsRefusedInAnEntryAndInASnapshot) {
  const Job job(kCoupled, 6);
  const Change orphaning{.sets = {{.set = at("ice", 1), .deleted = true}}};
  EXPECT_FALSE(Directory(job.directory).apply(Index(99), {}, orphaning));
  View view = job.view();
  ASSERT_TRUE(view.apply(Index(99), orphaning));
  EXPECT_FALSE(decode<View>(encode(view)));
}

TEST(View, ListsItsSetsInByteOrder) {
  Job job(kCoupled, 6);
  job.publish({create("Z", {}), create("ice.2", {})});
  std::vector<std::string> names;
  for (const SetPointer& set : job.view().sets()) names.push_back(set->id.name);
  EXPECT_THAT(names, testing::ElementsAre("Z", "coupled", "ice", "ice.2", "ocean"));
}

TEST(View, RefusesAChangeThatDoesNotFitAndStaysAsItWas) {
  const Job job(kCoupled, 6);
  View view = job.view();
  for (const SetChange& wrong : {SetChange{at("ice", 3)}, SetChange{at("x", 1), true},
                                 SetChange{.set = at("ice", 2), .splices = {{9, 1}}}}) {
    EXPECT_FALSE(view.apply(Index(9), {.sets = {{at("ocean", 2)}, wrong}}).has_value());
  }
  EXPECT_EQ(view.snapshot(), job.view().snapshot());
  EXPECT_FALSE(View::from_snapshot("\xFF\xFF").has_value());
}

TEST(Set, SurvivesItsEncoding) {
  Job job(kCoupled, 6);
  job.kill({2});
  const SetPointer set = job.view().find("coupled");
  const SetPointer copy = decode_set(encode_set(*set)).value();
  EXPECT_EQ(std::tie(copy->id, copy->epoch, copy->index, copy->digest, copy->parents),
            std::tie(set->id, set->epoch, set->index, set->digest, set->parents));
  EXPECT_EQ(ids_of(*copy), (Ids{1, 0, 3, 4, 5, 6}));
}

// The second skip and its versions are lost, so the third begins from the same view.
TEST(View, SkipsBySlowClocksGiveOtherVersionsThanALostOneDid) {
  constexpr uint64_t kSecond = 1'000'000;
  constexpr uint64_t kFastClock = 1'799'483'400 * kSecond;
  View kept = Job(kCoupled, 6).view();
  ASSERT_TRUE(kept.apply(Index(100), {.skip = VersionSkip{Version(kFastClock)}}));
  const auto first_after_skip = [&](uint64_t clock) {
    View view = kept;
    EXPECT_TRUE(view.apply(Index(101), {.skip = VersionSkip{Version(clock)}}));
    return view.next_version("ocean").value;
  };
  const uint64_t lost = first_after_skip(kFastClock - 3600 * kSecond);
  EXPECT_GT(lost, kFastClock + kSecond);
  EXPECT_GT(first_after_skip(kFastClock - 3590 * kSecond), lost + kSecond);
}

}  // namespace
}  // namespace pset::test
