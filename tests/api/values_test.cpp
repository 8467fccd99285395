// Values that outlive their holders, and the world that a process manager hands to its programs.
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>

#include "job.hpp"

namespace api_test {
namespace {

class Values : public Job {
 protected:
  void TearDown() override { ::unsetenv("PSET_WORLD_FILE"); }

  Result meet_without_values() {
    std::vector<Request> requests;
    for (Process& rank : ranks) requests.push_back(rank.rebuild_start("coupled"));
    return std::move(finish(requests)[0]);
  }

  static pset_status commit(Process& process, uint64_t version, int64_t value) {
    pset_status status = PSET_OK;
    eventually([&] {
      status = status_of([&] { process.commit("coupled", version, value, kLong); });
      return status != PSET_NO_QUORUM && status != PSET_UNKNOWN && status != PSET_UNREACHABLE;
    });
    return status;
  }

  static void name_world_file(int file) {
    ::setenv("PSET_WORLD_FILE", ("/proc/self/fd/" + std::to_string(file)).c_str(), 1);
  }
};

TEST_F(Values, AnObserverCommitsOnlyWhileItsVersionIsCurrent) {
  begin();
  Process observer = observe(1);
  EXPECT_EQ(meet_without_values().value, PSET_NO_VALUE);
  EXPECT_EQ(commit(observer, 1, 40), PSET_OK);
  EXPECT_EQ(commit(observer, 1, 42), PSET_OK);
  EXPECT_EQ(latest(observer).view.version("coupled"), 1U);
  touch(ranks[0], "ocean");
  EXPECT_EQ(commit(observer, 1, 43), PSET_SUPERSEDED);
  const Result met = meet_without_values();
  EXPECT_EQ(met.set.version(), 2U);
  EXPECT_EQ(met.value, 42);
  const Result next = std::move(rebuild("coupled", 4)[0]);
  EXPECT_EQ(std::pair(next.value, next.set.committed()), std::pair(int64_t{10}, int64_t{42}));
}

TEST_F(Values, AMeetingWithoutValuesGivesTheLastAgreedOne) {
  begin();
  EXPECT_EQ(rebuild("coupled", 4)[0].value, 10);
  EXPECT_EQ(meet_without_values().value, 10);
}

TEST_F(Values, BadCommitsAreRefused) {
  begin();
  EXPECT_REFUSAL(ranks[0].commit("coupled", 1, PSET_NO_VALUE), PSET_BAD_ARGUMENT, "PSET_NO_VALUE");
  EXPECT_REFUSAL(ranks[0].commit("coupled", 0, 1), PSET_BAD_ARGUMENT, "count from 1");
  EXPECT_NE(commit(ranks[0], 9, 1), PSET_OK);
  EXPECT_EQ(meet_without_values().value, PSET_NO_VALUE);
}

TEST_F(Values, AWorldIsItsMeetingsResultWhateverHasChangedSince) {
  begin();
  rebuild("coupled", 4);
  const Result met = std::move(rebuild("coupled", 4, 1)[0]);
  const int file = ::memfd_create("world", MFD_CLOEXEC);
  pset::world_save(met, file);
  touch(ranks[0], "ice");

  name_world_file(file);
  const Result world = pset::world();
  const pset::Set ice = world.view.set("ice");
  EXPECT_EQ(std::tuple(world.set.version(), world.value, world.meeting, world.set.meetings()),
            std::tuple(2U, 10, 1U, 2U));
  EXPECT_EQ(world.set.stamp(), met.set.stamp());
  EXPECT_EQ(ice.stamp(), met.view.set("ice").stamp());
  EXPECT_EQ(ice.translate(0, world.set), 3U);
  EXPECT_EQ(ranks[0].check(world.set), PSET_STATE_CHANGED);

  ASSERT_EQ(::ftruncate(file, ::lseek(file, 0, SEEK_END) - 1), 0);
  EXPECT_REFUSAL(pset::world(), PSET_BAD_ARGUMENT, "not a world");
  ::close(file);
  EXPECT_REFUSAL(pset::world(), PSET_NOT_FOUND, "/proc/self/fd/");
  ::unsetenv("PSET_WORLD_FILE");
  EXPECT_REFUSAL(pset::world(), PSET_NOT_FOUND, "PSET_WORLD_FILE");
  EXPECT_REFUSAL(pset::world_save(latest(ranks[0]), 1), PSET_BAD_ARGUMENT, "meeting");
}

}  // namespace
}  // namespace api_test
