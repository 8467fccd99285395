// The bounds on the work of planning. bench/changes measures what they come to in time.
#include "job.hpp"
#include "layout_file/layout_file.hpp"

namespace pset::test {
namespace {

using testing::HasSubstr;

class Work : public testing::Test {
 protected:
  static SetName plain(size_t number) { return at(fmt::format("s{}", number), 1); }
  static Edit of_plain(EditKind kind, size_t number, size_t parents, size_t first = 0) {
    Edit made = combine(kind, fmt::format("c{}", number), {});
    for (size_t step = 0; step < parents; ++step) made.parents.push_back(plain(first + step));
    return made;
  }
  template <class Make>
  Outcome publish(size_t count, Make make) {
    std::vector<Edit> edits;
    for (size_t number = 0; number < count; ++number) edits.push_back(make(number));
    return job.publish(std::move(edits));
  }
  void create_plain(size_t first, size_t count, const Ids& members) {
    const auto make = [&](size_t set) { return create(plain(first + set).name, members); };
    ASSERT_THAT(publish(count, make), IsOk());
  }

  Job job{R"(set = [{name = "all", ranks = "0-8191"}])", 8192};
};

TEST_F(Work, DoesNotGrowWithTheSetsThatAChangeLeavesAlone) {
  for (size_t first = 0; first < 15000; first += 3000) create_plain(first, 3000, {1, 2});
  ASSERT_THAT(publish(1024, [](size_t set) { return of_plain(EditKind::kUnion, set, 16, set); }),
              IsOk());
  EXPECT_THAT(publish(4096, [](size_t set) { return edit(EditKind::kDelete, plain(2000 + set)); }),
              IsOk());
  EXPECT_THAT(
      publish(4096, [](size_t set) { return of_plain(EditKind::kIntersection, 2000 + set, 2); }),
      IsOk());
  EXPECT_THAT(job.publish({edit(EditKind::kDelete, plain(1038))}),
              IsRefused(PSET_CONFLICT, "union c1023"));
  EXPECT_THAT(
      job.publish({edit(EditKind::kDelete, at("c1023", 1)), edit(EditKind::kDelete, plain(1038))}),
      IsOk());
}

TEST_F(Work, OfSmallChangesLeavesRoomForAFullBatchAmongManySets) {
  for (size_t first = 0; first < 15000; first += 3000) create_plain(first, 3000, {1, 2});
  ASSERT_THAT(publish(100, [](size_t set) { return of_plain(EditKind::kUnion, set, 16, set); }),
              IsOk());
  for (size_t set = 0; set < kMaxEpochsPerBatch; ++set) {
    job.send(Publish{{edit(EditKind::kAdd, plain(1000 + set), {3})}});
  }
  const Epoch before = job.view().epoch();
  job.step();
  EXPECT_EQ(job.view().epoch().value - before.value, kMaxEpochsPerBatch);
}

TEST_F(Work, OfRefusedRequestsFillsABatchToo) {
  create_plain(0, 256, expand({{1, 8192}}));
  const size_t answered = job.outcomes.size();
  for (size_t number = 0; number < 20; ++number) {
    job.send(Publish{{of_plain(EditKind::kIntersection, number, 256), create("all", {})}});
  }
  job.step();
  EXPECT_LE(job.outcomes.size() - answered, 2);
  job.settle();
  EXPECT_EQ(job.outcomes.size() - answered, 20);
}

TEST_F(Work, OfRepairingUnionsIsBoundedBeforeAnyoneDies) {
  create_plain(0, 32, expand({{1, 8191}}));
  ASSERT_THAT(publish(32, [](size_t set) { return of_plain(EditKind::kUnion, set, 32); }), IsOk());
  EXPECT_THAT(job.publish({of_plain(EditKind::kUnion, 32, 1)}),
              IsRefused(PSET_BAD_ARGUMENT, "parents of all unions together"));

  create_plain(32, 4096, {});
  const auto wide = [](size_t set) { return of_plain(EditKind::kUnion, 100 + set, 4096, 32); };
  ASSERT_THAT(publish(15, wide), IsOk());
  EXPECT_THAT(job.publish({wide(15)}), IsRefused(PSET_BAD_ARGUMENT, "65536 parents"));
}

TEST(UnionLoad, IsBoundedInALayoutFile) {
  std::string text =
      "[[set]]\nname = 'a'\nranks = '0-499999'\n[[set]]\nname = 'b'\nunion = ['a']\n";
  for (int set = 0; set < 8; ++set) {
    text += fmt::format("[[set]]\nname = 'u{}'\nunion = ['a', 'b']\n", set);
  }
  const Result<Layout> layout = parse_layout(text, "layout");
  ASSERT_FALSE(layout);
  EXPECT_THAT(layout.error().message, HasSubstr("layout:30: union: the parents of all unions"));
}

}  // namespace
}  // namespace pset::test
