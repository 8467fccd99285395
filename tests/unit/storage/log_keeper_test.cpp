#include "storage/log_keeper.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include "fixtures.hpp"
#include "storage/data_directory.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class KeptLog : public testing::TestWithParam<bool> {
 protected:
  ~KeptLog() override { syncs_fail = false; }

  LogKeeper::Settlement start() {
    keeper_ = must(
        LogKeeper::open({dir_, kOwner, ++salt_, GetParam()}, [this] { return lock_.renew(); }));
    keeper_->stop_waiting();
    keeper_->begin();
    return keeper_->settle();
  }

  LogKeeper::Settlement write(uint64_t first, const Batches& batches) {
    keeper_->prepare();
    keeper_->write(write_of(first, batches));
    return keeper_->settle();
  }

  LogKeeper::Settlement inspect() {
    keeper_->prepare();
    keeper_->inspect();
    return keeper_->settle();
  }

  // What a daemon that started now would find.
  [[nodiscard]] Batches found() const { return contents(*must(StoredLog::open_read_only(dir_))); }

  Scratch scratch_{"."};  // the build tree is on a disk, which has a cache
  fs::path dir_ = scratch_.path() / "node";
  DirectoryLock lock_{dir_};
  std::unique_ptr<LogKeeper> keeper_;
  uint64_t salt_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Room, KeptLog, testing::Bool());

TEST_P(KeptLog, AWriteIsDurableOnlyAtTheLogsPath) {
  const std::vector<std::function<void()>> mishaps{
      [&] { fs::remove(dir_ / "log"); }, [&] { fs::rename(dir_ / "log", dir_ / "log.1"); },
      [&] { fs::remove_all(dir_); }, [&] { fs::rename(dir_, scratch_.path() / "moved"); },
      [&] {
        scratch_.write("other", "not mine");
        fs::rename(scratch_.path() / "other", dir_ / "log");
      }};
  start();
  Batches written;
  for (const auto& mishap : mishaps) {
    mishap();
    written.push_back(std::to_string(written.size()));
    const auto settled = write(written.size(), {written.back()});
    EXPECT_FALSE(settled.failure);
    EXPECT_THAT(settled.note, HasSubstr("put it back"));
    EXPECT_EQ(found(), written);
    EXPECT_EQ(must(keeper_->read(Index(written.size())))->batch, written.back());
  }
  EXPECT_EQ(scratch_.read("node/log.damaged.1"), "not mine");
}

TEST_P(KeptLog, AnIdleLogIsPutBackToo) {
  start();
  write(1, {"a"});
  EXPECT_EQ(inspect().note, "");
  fs::remove_all(dir_);
  EXPECT_FALSE(inspect().failure);
  EXPECT_EQ(found(), Batches{"a"});
}

TEST_P(KeptLog, ALoweredFileLimitOnlyDelaysThePuttingBack) {
  std::vector<Descriptor> low(32);
  for (Descriptor& one : low) one = Descriptor(::open("/", O_PATH | O_CLOEXEC));
  start();
  write(1, {"a"});
  fs::remove(dir_ / "log");
  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit lowered{static_cast<rlim_t>(low.back().get()), usual.rlim_max};
  low.clear();
  ::setrlimit(RLIMIT_NOFILE, &lowered);
  EXPECT_TRUE(inspect().failure);
  ::setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_FALSE(inspect().failure);
  EXPECT_EQ(found(), Batches{"a"});
}

TEST_P(KeptLog, WritesFailWhileAnotherDaemonHasTheDirectory) {
  start();
  write(1, {"a"});
  fs::remove_all(dir_);
  {
    const DirectoryLock other = must(lock_directory(dir_));
    for (int attempt = 0; attempt < 2; ++attempt) {
      const auto settled = write(2, {"never"});
      EXPECT_THAT(settled.failure.value_or(Error()).message, HasSubstr("another daemon"));
      EXPECT_FALSE(settled.lost);
    }
    EXPECT_FALSE(fs::exists(dir_ / "log"));
  }
  EXPECT_FALSE(write(2, {"b"}).failure);
  EXPECT_EQ(found(), (Batches{"a", "b"}));
}

TEST_P(KeptLog, ALogThatIsOverwrittenOrCutIsLostAndBegunAnew) {
  start();
  for (const bool cut : {false, true}) {
    write(1, {"a"});
    const std::string older = scratch_.read("node/log");
    write(2, {"b"});
    scratch_.write("node/log", cut ? "" : older);
    const auto settled = write(3, {"c"});
    EXPECT_TRUE(settled.failure && settled.lost);
    EXPECT_EQ(keeper_->state().last, Index());
    EXPECT_FALSE(write(1, {"a", "b", "c"}).failure);
    EXPECT_EQ(found(), (Batches{"a", "b", "c"}));
  }
}

TEST_P(KeptLog, ALogThatIsLeftBehindNoLongerPassesForCurrent) {
  start();
  write(1, {"a"});
  fs::rename(dir_, scratch_.path() / "moved");
  EXPECT_FALSE(write(2, {"b"}).failure);
  const auto left = must(StoredLog::open_read_only(scratch_.path() / "moved"));
  EXPECT_FALSE(left->state().readable);
  EXPECT_EQ(left->damage(), "");
  EXPECT_EQ(contents(*left), Batches{"a"});
  EXPECT_TRUE(must(StoredLog::open_read_only(dir_))->state().readable);
}

TEST_P(KeptLog, ABlankLogDisplacesNoSoundOne) {
  start();
  write(1, {"a"});
  const std::string sound = scratch_.read("node/log");
  for (const bool in_place : {false, true}) {
    fs::remove(dir_ / "log");
    start();
    if (!in_place) fs::remove(dir_ / "log");
    scratch_.write("node/log", sound);
    for (int look = 0; look < 2; ++look) EXPECT_TRUE(write(1, {"another run's"}).failure);
    EXPECT_EQ(inspect().failure.value_or(Error()).status, kBetterLog);
    EXPECT_EQ(scratch_.read("node/log"), sound);
  }
}

class RoomyLog : public KeptLog {};
INSTANTIATE_TEST_SUITE_P(Room, RoomyLog, testing::Values(true));

TEST_P(RoomyLog, ABlankDaemonWaitsForTheRestOfACopy) {
  start();
  write(1, {"a"});
  const size_t first_end = must(StoredLog::open_read_only(dir_))->end().offset;
  write(2, {"b"});
  const std::string whole = scratch_.read("node/log");
  for (const size_t copied : {first_end, first_end + 20}) {
    fs::remove(dir_ / "log");
    start();
    scratch_.write("node/log", whole.substr(0, copied));
    // As an interrupted `rsync --partial` does.
    fs::last_write_time(dir_ / "log", fs::last_write_time(dir_ / "log") - std::chrono::hours(1));
    for (int look = 0; look < 30; ++look)
      ASSERT_EQ(inspect().failure.value_or(Error{PSET_OK}).status, PSET_SYSTEM_ERROR);
    EXPECT_EQ(scratch_.read("node/log"), whole.substr(0, copied));
    scratch_.write("node/log", whole);
    inspect();
    EXPECT_EQ(inspect().failure.value_or(Error()).status, kBetterLog);
  }
}

TEST_P(KeptLog, ALostLogGivesWayOnlyToACopyWithAllThatWasConfirmed) {
  start();
  write(1, {"a"});
  const std::string older = scratch_.read("node/log");
  write(2, {"b"});
  const std::string whole = scratch_.read("node/log");
  scratch_.write("node/log", older);
  EXPECT_TRUE(inspect().lost);
  for (int look = 0; look < 3; ++look) EXPECT_FALSE(inspect().failure);
  scratch_.write("node/log", whole);
  inspect();
  EXPECT_EQ(inspect().failure.value_or(Error()).status, kBetterLog);
}

TEST_P(KeptLog, AnEntryThatRotsCostsTheFileAndNotTheReader) {
  start();
  write(1, {"precious"});
  write(2, {std::string(999, 'x')});
  std::string bytes = scratch_.read("node/log");
  bytes[bytes.find("precious")] = 'P';
  scratch_.write("node/log", bytes);
  EXPECT_EQ(keeper_->read(Index(1)).error().status, PSET_PENDING);
  EXPECT_TRUE(keeper_->wants_inspection());
  EXPECT_TRUE(inspect().lost);
  EXPECT_FALSE(write(1, {"precious"}).failure);
  EXPECT_EQ(scratch_.read("node/log.damaged.1"), bytes);
}

TEST_P(KeptLog, OpensOnADiskThatTakesNoWrites) {
  for (const Batches& before : {Batches{}, Batches{"a"}}) {
    syncs_fail = true;
    EXPECT_TRUE(start().failure);
    EXPECT_EQ(keeper_->state().last, Index(before.size()));
    for (const std::string& batch : before) EXPECT_EQ(must(keeper_->read(Index(1)))->batch, batch);
    EXPECT_TRUE(write(before.size() + 1, {"never"}).failure);
    syncs_fail = false;
    EXPECT_FALSE(write(before.size() + 1, {"a"}).failure);
    EXPECT_EQ(found(), Batches(before.size() + 1, "a"));
  }
}

TEST_P(KeptLog, ALogThatChangesBeforeItCanBeWrittenIsPutBackOrElseLost) {
  const auto start_on_a_bad_disk = [&] {
    syncs_fail = true;
    start();
    syncs_fail = false;
  };
  start();
  write(1, {"a"});
  start_on_a_bad_disk();
  fs::remove(dir_ / "log");
  EXPECT_FALSE(write(2, {"b"}).failure);
  EXPECT_EQ(found(), (Batches{"a", "b"}));
  start_on_a_bad_disk();
  scratch_.write("node/log", "");
  EXPECT_TRUE(write(3, {"c"}).lost);
}

TEST_P(KeptLog, AReadThatMissesTheCacheIsLeftToAChore) {
  start();
  write(1, {std::string(1 << 20, 'x')});
  const Descriptor file(::open((dir_ / "log").c_str(), O_RDONLY));
  ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  if (keeper_->read(Index(1))) GTEST_SKIP() << "this file system kept the entry in memory";
  while (keeper_->wants_inspection()) {
    ASSERT_FALSE(inspect().failure);
    std::ignore = keeper_->read(Index(1));
  }
  EXPECT_EQ(must(keeper_->read(Index(1)))->batch.size(), 1 << 20);
}

}  // namespace
}  // namespace pset
