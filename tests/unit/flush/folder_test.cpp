// The rules of commit.hpp, each on a folder in memory.
#include <gmock/gmock.h>

#include "fake_disk.hpp"
#include "support/results.hpp"

namespace pset::flush {
namespace {

using testing::ElementsAre;

const Tenure kTenure{"job", 1};

IndexName named(uint64_t serial) { return {1, Version(1), serial}; }

class Folder : public testing::Test {
 protected:
  Result<Findings> on_disk(SteppedTask::Work work) {
    return SteppedTask(files_, std::move(work)).finish();
  }

  Files files_{{"runs/1", "job\n"}, {"index/1.1.2", format_index({"job", {}})}};
};

TEST_F(Folder, ATableOfOver64MiBIsRead) {
  const TarFile file{"0-1.tar", {{0, 1}}, 2 * kMaxTextBytes, 512, "sum"};
  EXPECT_THAT(must(parse_manifest(format_manifest({7, 1, {file}}))).files, ElementsAre(file));
}

TEST_F(Folder, AJobWhoseLogMayBeBehindTakesANewRun) {
  const auto run_for = [&](const Survey& task) {
    return on_disk([&](Disk& disk) { return survey(disk, task); }).map([](auto found) {
      return found.run;
    });
  };
  EXPECT_EQ(must(run_for({kTenure, named(3)})), 1);
  EXPECT_EQ(must(run_for({kTenure, named(3), true})), 2);
  EXPECT_EQ(must(run_for({kTenure, named(2)})), 2);
  files_["runs/2"] = "job\n";
  EXPECT_EQ(must(run_for({kTenure, named(3)})), 3);
  files_["runs/3"] = "another job\n";
  EXPECT_EQ(run_for({kTenure, named(3), true}).error().status, kOvertaken);
}

TEST_F(Folder, AnotherWorldsFolderInItsPlaceIsNotPruned) {
  files_["runs/1"] = "job second\n";
  files_["1.1.1-5-a/0-1.tar"] = "bytes";
  const Prune task{named(2), {}, {"job first", 1}};
  EXPECT_ERROR(on_disk([&](Disk& disk) { return prune(disk, task); }), "lacks this job's");
  EXPECT_TRUE(files_.contains("1.1.1-5-a/0-1.tar"));
}

class Leftovers : public Folder {
 protected:
  // Gives the tar files that are left once rank 1's third claim in flush 5 has made room.
  std::vector<std::string> left_of(const std::vector<std::string>& paths) {
    for (const std::string& path : paths) files_[path] = "bytes";
    const WriteShare task{kTenure, "1.1.5-9-e", "1-3.tar", {{1}}, {named(2), {}, kTenure}};
    must(on_disk([&](Disk& disk) {
      make_room(disk, task);
      return Findings();
    }));
    std::vector<std::string> left = paths;
    std::erase_if(left, [&](const std::string& path) { return !files_.contains(path); });
    return left;
  }
};

TEST_F(Leftovers, OfEarlierFlushesGoAndALateCommitFails) {
  EXPECT_THAT(
      left_of({"0.1.7-5-a/0-1.tar", "1.1.3-7-c/0-1.tar", "1.1.4-8-d/0-1.tar", "2.0.1-0-p/0.tar"}),
      ElementsAre("2.0.1-0-p/0.tar"));
  const CommitFlush late{kTenure, named(4), {{"1.1.4-8-d", 8, 1}}};
  EXPECT_EQ(on_disk([&](Disk& disk) { return commit(disk, late); }).error().status, kChanged);
  EXPECT_TRUE(must(on_disk(read_newest_index)).list.empty());
}

TEST_F(Leftovers, ThatAnUnconfirmedIndexListsStay) {
  files_["index/1.1.3"] = format_index({"job", {{"1.1.3-7-c", 7, 1}}});
  EXPECT_THAT(left_of({"1.1.3-7-c/0-1.tar", "1.1.4-8-d/0-1.tar"}),
              ElementsAre("1.1.3-7-c/0-1.tar"));
  EXPECT_EQ(must(on_disk(read_newest_index)).list.at(0).folder, "1.1.3-7-c");
}

TEST_F(Leftovers, OfLapsedClaimsForTheSameRanksGo) {
  EXPECT_THAT(left_of({"1.1.5-9-e/0-1.tar", "1.1.5-9-e/1-2.tar", "1.1.5-9-e/1-4.tar"}),
              ElementsAre("1.1.5-9-e/0-1.tar", "1.1.5-9-e/1-4.tar"));
}

}  // namespace
}  // namespace pset::flush
