#include "directory/members.hpp"

#include <gmock/gmock.h>
#include <malloc.h>
#include <rapidcheck/gtest.h>

#include <numeric>
#include <random>
#include <thread>

#include "planning/diff.hpp"

namespace pset {
namespace {

// Makes slots that it has not made before: in order, shuffled, or with vacancies.
class SlotSource {
 public:
  explicit SlotSource(uint64_t seed) : random(seed) {}

  uint32_t up_to(size_t limit) { return random() % (limit + 1); }
  // Mostly a few, sometimes as many as `limit`.
  uint32_t amount(size_t limit) {
    return up_to(up_to(4) == 0 ? limit : std::min<size_t>(limit, 3));
  }

  Slots fresh(size_t count) {
    Slots slots(count);
    std::iota(slots.begin(), slots.end(), next_);
    next_ += count;
    if (up_to(2) > 0) std::ranges::shuffle(slots, random);
    for (size_t left = count == 0 ? 0 : amount(count); left > 0; --left) {
      slots[up_to(count - 1)] |= kVacantBit;
    }
    return slots;
  }

  Splice splice(Slots& twin) {
    const uint32_t rank = up_to(twin.size());
    const uint32_t removed = amount(twin.size() - rank);
    const Slots inserted = fresh(amount(5000));
    twin.insert(twin.erase(twin.begin() + rank, twin.begin() + rank + removed), inserted.begin(),
                inserted.end());
    return {rank, removed, to_runs(inserted)};
  }

  std::mt19937_64 random;

 private:
  Slot next_ = 1;
};

void check(const Members& members, const Slots& twin, SlotSource& source) {
  RC_ASSERT(members.slots() == twin);
  RC_ASSERT(members.vacancies() == std::ranges::count_if(twin, is_vacant));
  const std::vector<uint32_t> shown = expand(members.runs());
  RC_ASSERT(std::ranges::equal(shown, twin, {}, {}, [](Slot slot) { return holder(slot).value; }));
  RC_ASSERT(members.at(twin.size()) == ProcessId());
  for (int probe = 0; probe < 20 && !twin.empty(); ++probe) {
    const uint32_t rank = source.up_to(twin.size() - 1);
    RC_ASSERT(members.at(rank) == holder(twin[rank]));
    const ProcessId id(owner(twin[rank]).value + source.up_to(1));
    const size_t place = std::ranges::find(twin, id.value) - twin.begin();
    RC_ASSERT(members.rank_of(id).value_or(twin.size()) == place);
  }
}

RC_GTEST_PROP(Members, SpliceLikeAVectorAndLeaveOldCopiesAlone, (uint64_t seed)) {
  SlotSource source(seed);
  Slots twin = source.fresh(source.up_to(20000));
  std::vector<std::pair<Members, Slots>> versions{{Members(to_runs(twin)), twin}};
  for (int version = 0; version < 12; ++version) {
    std::vector<Splice> splices(source.up_to(6));
    for (Splice& splice : splices) splice = source.splice(twin);
    versions.emplace_back(versions.back().first.spliced(splices).value(), twin);
  }
  for (const auto& [members, slots] : versions) check(members, slots, source);
}

RC_GTEST_PROP(Members, TakeManyRisingSplicesAsTheyWouldOneByOne, (uint64_t seed)) {
  SlotSource source(seed);
  Slots twin = source.fresh(source.up_to(3000));
  const Members before(to_runs(twin));
  Members one_by_one = before;
  std::vector<Splice> splices;
  for (uint32_t rank = source.up_to(1); rank <= twin.size(); rank += source.amount(40)) {
    const Slots inserted = source.fresh(source.up_to(3));
    const uint32_t removed = source.up_to(std::min<size_t>(twin.size() - rank, 4));
    twin.insert(twin.erase(twin.begin() + rank, twin.begin() + rank + removed), inserted.begin(),
                inserted.end());
    one_by_one =
        one_by_one.spliced({&splices.emplace_back(Splice{rank, removed, to_runs(inserted)}), 1})
            .value();
    rank += inserted.size();
  }
  const Members at_once = before.spliced(splices).value();
  check(at_once, twin, source);
  RC_ASSERT(at_once.tree().run_count() <= one_by_one.tree().run_count() * 9 / 8 + 2);
}

RC_GTEST_PROP(Members, KnowRanksThroughRepairsAndExchanges, (uint64_t seed)) {
  SlotSource source(seed);
  Slots twin = source.fresh(3000);
  std::ranges::shuffle(twin, source.random);
  Members members(to_runs(twin));
  Slots touched;
  for (int version = 0; version < 300; ++version) {
    // One member moves to another's rank, and a new one takes its own.
    const uint32_t from = source.up_to(20);
    const uint32_t to = 21 + source.up_to(20);
    touched.push_back(std::exchange(twin[to], std::exchange(twin[from], source.fresh(1)[0])));
    const std::vector<Splice> splices{{to, 1, {{twin[to], 1}}}, {from, 1, {{twin[from], 1}}}};
    members = members.spliced(splices).value();
    for (const Slot slot : {twin[from], twin[to], touched[source.up_to(version)], twin[100]}) {
      const size_t place = std::ranges::find(twin, owner(slot).value) - twin.begin();
      RC_ASSERT(members.rank_of(owner(slot)).value_or(twin.size()) == place);
    }
  }
}

RC_GTEST_PROP(Members, KnowEveryRankAmongStripesFallingRunsAndSpares, (uint64_t seed)) {
  SlotSource source(seed);
  const auto step = static_cast<int32_t>(2 + source.up_to(3));
  Slots twin = expand({{1, 4000, step}, {2, 4000, step}, {30000, 4000, -2}, {30001, 4000, 1}});
  Members members(to_runs(twin));
  for (Slot spare = 34001; spare < 36000; spare += 2) {
    const uint32_t rank = source.up_to(twin.size() - 2);
    const uint32_t count = 1 + source.up_to(1);
    const Slot first = source.up_to(9) == 0 ? spare | kVacantBit : spare;
    std::iota(&twin[rank], &twin[rank] + count, first);
    const Splice splice{rank, count, {{first, count}}};
    members = members.spliced({&splice, 1}).value();
  }
  std::vector<std::optional<uint32_t>> ranks(36002);
  for (uint32_t rank = 0; rank < twin.size(); ++rank) ranks[holder(twin[rank]).value] = rank;
  uint32_t wrong = 0;
  for (uint32_t id = 1; id < ranks.size(); ++id) {
    if (members.rank_of(ProcessId(id)) != ranks[id]) wrong = id;
  }
  RC_ASSERT(wrong == 0U);
  check(members, twin, source);
}

TEST(Members, IndexAnAgedListInMemoryThatFollowsItsRuns) {
  Runs runs;
  for (uint32_t spare = 0; spare < 3000; ++spare) {
    runs.insert(runs.end(), {{512 * spare + 1, 511}, {2'000'000 + spare, 1}});
  }
  const Members members(runs);
  const auto allocated = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t before = allocated();
  for (uint32_t spare = 0; spare < 3000; ++spare) {
    ASSERT_EQ(members.rank_of(ProcessId(2'000'000 + spare)), 512 * spare + 511);
  }
  EXPECT_LE(allocated(), before + 64 * runs.size());
}

RC_GTEST_PROP(Members, WearDownToNothingAndGrowAgain, (uint64_t seed)) {
  SlotSource source(seed);
  Slots twin = source.fresh(3000);
  Members members(to_runs(twin));
  while (!twin.empty()) {
    const uint32_t rank = source.up_to(twin.size() - 1);
    const Splice splice{rank, source.up_to(std::min<size_t>(twin.size() - rank, 40))};
    twin.erase(twin.begin() + rank, twin.begin() + rank + splice.removed);
    members = members.spliced({&splice, 1}).value();
    RC_ASSERT(members.size() == twin.size());
  }
  const Splice splice = source.splice(twin);
  check(members.spliced({&splice, 1}).value(), twin, source);
}

RC_GTEST_PROP(Diff, TurnsAnyListIntoAnyOther, ()) {
  const auto list = rc::gen::container<Slots>(rc::gen::inRange(0U, 30U));
  const Slots before = *list;
  const Slots after = *list;
  RC_ASSERT(Members(to_runs(before)).spliced(diff(before, after)).value().slots() == after);
}

RC_GTEST_PROP(Diff, IsNoLargerThanTheMovesMade, (uint64_t seed)) {
  SlotSource source(seed);
  const Slots before = source.fresh(2000);
  Slots after = before;
  const size_t moves = source.up_to(5);
  for (size_t move = 0; move < moves; ++move) {
    const auto from = after.begin() + source.up_to(after.size() - 1);
    const Slot moved = source.up_to(1) == 0 ? *from : source.fresh(1).front();
    after.erase(from);
    after.insert(after.begin() + source.up_to(after.size()), moved);
  }
  size_t size = 0;
  for (const Splice& splice : diff(before, after)) size += splice.removed + length(splice.inserted);
  RC_ASSERT(size <= 4 * moves);
}

TEST(Members, RefuseSplicesOutOfRange) {
  const Members members({{1, 4, 1}});
  for (const Splice& splice : {Splice{5, 0}, Splice{2, 3}, Splice{1, UINT32_MAX},
                               Splice{0, 0, {{9, 0, 1}}}, Splice{0, 0, {{9, kMaxProcesses, 1}}}}) {
    EXPECT_FALSE(members.spliced({&splice, 1}).has_value());
  }
}

TEST(Members, BecomeOneRunAgainWhenAHoleIsFilled) {
  const std::vector<Splice> splices{{5, 1, {{99, 1, 1}}}, {5, 1, {{6, 1, 1}}}};
  EXPECT_EQ(Members({{1, 10, 1}}).spliced(splices).value().runs(), (Runs{{1, 10, 1}}));
}

TEST(Members, AnswerManyThreadsWhileTheIndexIsBuilt) {
  Slots slots(40000);
  std::iota(slots.begin(), slots.end(), 1);
  std::ranges::shuffle(slots, std::mt19937(1));
  const Members members(to_runs(slots));
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (uint32_t rank = 0; rank < slots.size(); ++rank) {
        ASSERT_EQ(members.rank_of(ProcessId(slots[rank])), rank);
      }
    });
  }
}

TEST(Digest, DependsOnOrderButNotOnWhoLeftAVacancy) {
  EXPECT_NE(digest_of({1, 2}), digest_of({2, 1}));
  EXPECT_NE(digest_of({1}), digest_of({1, 0}));
  EXPECT_EQ(digest_of({1, vacancy_of(ProcessId(2))}), digest_of({1, vacancy_of(ProcessId(3))}));
}

}  // namespace
}  // namespace pset
