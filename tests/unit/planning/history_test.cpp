#include <numeric>
#include <random>

#include "job.hpp"

namespace pset::test {
namespace {

TEST(History, GivesEveryVersionFromAFewDozenEntries) {
  Job job(kCoupled, 6);
  const auto member_at = [](uint64_t version) { return static_cast<uint32_t>(version % 3 + 1); };
  for (uint64_t version = 2; version <= 300; ++version) {
    job.send(Publish{{edit(EditKind::kReplace, at("ice", version - 1), {member_at(version)}, 0)}});
    if (version < 150 || version % 7 == 0) job.settle();
  }
  job.settle();
  for (uint64_t version = 2; version <= 300; ++version) {
    const SetPointer set = job.history(at("ice", version)).value();
    EXPECT_EQ(ids_of(*set), (Ids{member_at(version), 5, 6}));
    EXPECT_EQ(set->epoch, Epoch(version));
    EXPECT_LE(job.entries_read, 32);
  }
}

TEST(History, TellsNotYetFromNever) {
  Job job(kCoupled, 6);
  EXPECT_THAT(job.history(at("ice", 2)).error(), IsRefused(PSET_NOT_YET, "ice@2"));
  EXPECT_THAT(job.history(at("land", 1)).error(), IsRefused(PSET_NOT_FOUND, "land"));
  EXPECT_THAT(job.history(at("ice", 0)).error(), IsRefused(PSET_BAD_ARGUMENT, "from 1"));
}

TEST(History, ReportsALogThatLacksTheVersion) {
  Job job(kCoupled, 7);
  job.kill({1});
  const auto nothing = [](Index /*index*/) -> Result<Batch> { return Batch(); };
  EXPECT_THAT(job.directory.history(at("ocean", 1), nothing).error(),
              IsRefused(PSET_SYSTEM_ERROR, "breaks"));
}

// A shuffled set, and a union of it. Every version of both is kept, to be compared with history.
class IrregularHistory : public testing::Test {
 protected:
  void begin(uint32_t size, pset_repair repair) {
    Ids ids(kProcesses);
    std::iota(ids.begin(), ids.end(), 1);
    std::shuffle(ids.begin(), ids.end(), random);
    outsiders.assign(ids.begin() + size, ids.end());
    ids.resize(size);
    job.after_each_change = [this](const Change& change) {
      for (const SetChange& made : change.sets) {
        if (made.set.name != "all") versions.push_back(job.view().find(made.set.name));
      }
    };
    ASSERT_THAT(job.publish({create("x", ids, repair)}), IsOk());
    ASSERT_THAT(job.publish({combine(EditKind::kUnion, "u", {at("x", 1)})}), IsOk());
  }

  void kill_some(size_t count) {
    const Members members = job.view().find("x")->members;
    Ids victims;
    while (victims.size() < count) {
      const ProcessId victim = members.at(random() % members.size());
      if (victim != ProcessId()) victims.push_back(victim.value);
    }
    job.kill(victims);
  }

  void add_some(size_t count) {
    const Ids added(outsiders.end() - count, outsiders.end());
    outsiders.resize(outsiders.size() - count);
    ASSERT_THAT(job.publish({edit(EditKind::kAdd, job.current("x"), added)}), IsOk());
  }

  void expect_history(size_t most_entries) {
    for (size_t position = 0; position < versions.size(); position += 7) {
      const Set& expected = *versions[position];
      const SetPointer found = job.history(expected.id).value();
      ASSERT_EQ(found->members.slots(), expected.members.slots()) << to_string(expected.id);
      EXPECT_EQ(std::tie(found->parents, found->digest, found->epoch, found->repair),
                std::tie(expected.parents, expected.digest, expected.epoch, expected.repair));
      EXPECT_LE(job.entries_read, most_entries);
    }
  }

  static constexpr uint32_t kProcesses = 6000;
  Job job{R"(set = [{name = "all", ranks = "0-5999", on_failure = "shrink"}])", kProcesses};
  std::mt19937 random{1};
  Ids outsiders;
  std::vector<SetPointer> versions;
};

TEST_F(IrregularHistory, NoRepairCarriesTheWholeList) {
  begin(3000, PSET_REPAIR_REPLACE);
  const size_t whole_list = job.log.back().size();
  for (int repairs = 0; repairs < 600; ++repairs) {
    kill_some(1);
    const Batch repair = job.batch(job.applied());
    for (const SetChange& made : repair.changes.at(0).sets) {
      if (made.set.name == "all") continue;
      ASSERT_LT(encode(made).size(), whole_list / 20) << to_string(made.set);
    }
  }
  expect_history(2 * 128 + 32);
}

TEST_F(IrregularHistory, SurvivesRanksThatShift) {
  begin(3000, PSET_REPAIR_SHRINK);
  for (int round = 0; round < 300; ++round) {
    const size_t count = 1 + random() % 12;
    kill_some(count);
    add_some(count);
  }
  expect_history(2 * 128 + 32);
}

TEST_F(IrregularHistory, SurvivesGrowingAndDwindlingPastWholeLists) {
  begin(500, PSET_REPAIR_SHRINK);
  for (int round = 0; round < 400; ++round) add_some(10);
  while (job.view().find("x")->members.size() > 100) kill_some(10);
  expect_history(3 * 128 + 32);
}

}  // namespace
}  // namespace pset::test
