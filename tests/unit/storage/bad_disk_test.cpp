// A log on a disk that drops pages, fails twice in a row, or loses names at the worst moment.
#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "fixtures.hpp"
#include "storage/data_directory.hpp"
#include "storage/log_keeper.hpp"
#include "support/unit_folder.hpp"

namespace {

std::function<void(int file, std::string_view bytes, off_t offset)> on_write;
std::function<void()> on_rename;
bool reads_fail = false;     // those of the archive's first page
off_t bad_from = 0;          // or of the page from here
bool misses_give_0 = false;  // and every read that may not wait is a miss

std::string name_of(int file) {
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file)).filename();
}

bool is_bad(int file, off_t offset) {
  return reads_fail && offset >= bad_from && offset < bad_from + 4096 &&
         name_of(file).starts_with("archive");
}

}  // namespace

// These take the C library's place in this program.
extern "C" ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  if (on_write) on_write(file, {static_cast<const char*>(bytes), size}, offset);
  return ::syscall(SYS_pwrite64, file, bytes, size, offset);
}

extern "C" ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  if (!is_bad(file, offset)) return ::syscall(SYS_pread64, file, bytes, size, offset);
  errno = EIO;
  return -1;
}

extern "C" ssize_t preadv2(int file, const iovec* parts, int count, off_t offset, int flags) {
  if (misses_give_0 && (flags & RWF_NOWAIT) != 0) return 0;
  if (!is_bad(file, offset)) return ::syscall(SYS_preadv2, file, parts, count, offset, 0, flags);
  errno = EIO;
  return -1;
}

extern "C" ssize_t sendfile(int to, int from, off_t* offset, size_t size) noexcept {
  if (*offset < bad_from && is_bad(from, bad_from))
    size = std::min<size_t>(size, bad_from - *offset);
  if (!is_bad(from, *offset)) return ::syscall(SYS_sendfile, to, from, offset, size);
  errno = EIO;
  return -1;
}

extern "C" int rename(const char* from, const char* to) noexcept {
  if (on_rename) on_rename();
  return ::renameat(AT_FDCWD, from, AT_FDCWD, to);
}

namespace pset {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::string batch_at(uint64_t index) { return std::to_string(index) + std::string(3000, '.'); }

class BadDisk : public testing::Test {
 protected:
  // Entries 1 to 20.
  BadDisk() {
    start();
    for (uint64_t index = 1; index <= 20; ++index) append();
  }
  ~BadDisk() override {
    may_sync = [](int) { return true; };
    on_write = nullptr;
    on_rename = nullptr;
    bad_from = 0;
    syncs_fail = reads_fail = misses_give_0 = false;
  }

  LogKeeper::Settlement start() {
    keeper_ = must(
        LogKeeper::open({dir_, kOwner, ++salt_, true, job_}, [this] { return lock_.renew(); }));
    keeper_->stop_waiting();
    return chore([&] { keeper_->begin(); });
  }

  LogKeeper::Settlement chore(const std::function<void()>& work) {
    keeper_->prepare();
    work();
    return keeper_->settle();
  }

  [[nodiscard]] Write next_write() const {
    const uint64_t index = keeper_->state().last.value + 1;
    return write_of(index, {batch_at(index)});
  }

  LogKeeper::Settlement append() {
    return chore([&] { keeper_->write(next_write()); });
  }

  LogKeeper::Settlement compact(uint64_t through) {
    Stretch stretch{keeper_->state().base, Index(through)};
    for (uint64_t index = stretch.after.value + 1; index <= through; ++index) {
      stretch.entries.push_back({Index(index), write_of(index, {batch_at(index)}).entries[0]});
    }
    Write write = next_write();
    write.archive = std::make_shared<Stretch>(stretch);
    write.snapshot =
        std::make_shared<SnapshotParts>(SnapshotParts{{Index(through), 1, 0, 1, "state"}});
    return chore([&] { keeper_->write(write); });
  }

  // How many entries a daemon that started now would find, once all have been read back.
  [[nodiscard]] uint64_t found() const {
    const auto log = must(StoredLog::open_read_only(dir_));
    for (uint64_t index = 1; index <= log->state().last.value; ++index) {
      EXPECT_EQ(must(log->recall(Index(index - 1))).entry->batch, batch_at(index));
    }
    return log->state().last.value;
  }

  Scratch scratch_;
  fs::path dir_ = scratch_.path() / "node";
  DirectoryLock lock_{dir_};
  JobIdentity job_{"tide", 1};
  std::unique_ptr<LogKeeper> keeper_;
  uint64_t salt_ = 0;
};

// As on Linux, a sync stores only what has been written since the last one, even if that failed.
TEST_F(BadDisk, ARecordWhoseSyncFailedForItsPredecessorIsWrittenAgain) {
  std::string on_disk = scratch_.read("node/log");
  append();
  std::vector<std::pair<off_t, std::string>> dirty;
  on_write = [&](int, std::string_view bytes, off_t offset) { dirty.emplace_back(offset, bytes); };
  int failures = 1;
  may_sync = [&](int file) {
    if (name_of(file) != "log") return true;
    const auto pages = std::exchange(dirty, {});
    if (failures-- > 0) return false;
    for (const auto& [offset, bytes] : pages) {
      on_disk.resize(std::max(on_disk.size(), offset + bytes.size()));
      on_disk.replace(offset, bytes.size(), bytes);
    }
    return true;
  };
  EXPECT_TRUE(start().failure);
  EXPECT_FALSE(append().failure);
  scratch_.write("node/log", on_disk);
  EXPECT_EQ(found(), 22);
}

TEST_F(BadDisk, ARecordThatLeavesTheCacheBeforeItCanBeSyncedIsNotLost) {
  const std::string on_disk = scratch_.read("node/log");
  append();
  syncs_fail = true;
  EXPECT_TRUE(start().failure);
  syncs_fail = false;
  scratch_.write("node/log", on_disk);
  EXPECT_FALSE(append().failure);
  EXPECT_EQ(found(), 22);
}

TEST_F(BadDisk, AFileThatIsDeletedAtAnyStepOfACompactionOrAStartIsPutBack) {
  compact(2);
  for (const char* name : {"archive", "log"}) {
    for (const bool starting : {false, true}) {
      for (int step = 0, left = -1; left < 0; ++step) {
        left = step;
        may_sync = [&](int) { return left-- != 0 || fs::remove(dir_ / name); };
        EXPECT_FALSE((starting ? start() : compact(keeper_->state().base.value + 1)).failure);
        may_sync = [](int) { return true; };
        ASSERT_EQ(found(), keeper_->state().last.value) << name << " at step " << step;
      }
    }
  }
}

TEST_F(BadDisk, TwoCompactionsThatFailInDifferentWaysCostNothing) {
  compact(5);
  for (const char* failing : {"log.new", "archive"}) {
    may_sync = [&](int file) { return name_of(file) != failing; };
    EXPECT_TRUE(compact(10).failure);
    may_sync = [](int) { return true; };
    EXPECT_FALSE(append().failure);
  }
  EXPECT_FALSE(compact(10).failure);
  EXPECT_EQ(found(), 24);
}

TEST_F(BadDisk, ThereIsALogAtEveryStepOfUndoingACompaction) {
  const std::optional<FileId> old = id_of(dir_ / "log");
  may_sync = [&](int) { return id_of(dir_ / "log") == old; };
  EXPECT_TRUE(compact(10).failure);
  may_sync = [](int) { return true; };
  int renames = 0;
  on_rename = [&] {
    ++renames;
    EXPECT_TRUE(fs::exists(dir_ / "log"));
  };
  EXPECT_FALSE(append().failure);
  EXPECT_EQ(renames, 1);
  EXPECT_EQ(found(), 21);
}

TEST_F(BadDisk, AMissThatReadsAsTheFilesEndIsNoDamage) {
  compact(20);
  misses_give_0 = true;
  EXPECT_EQ(keeper_->read_archive(Index()).error().status, PSET_PENDING);
  EXPECT_FALSE(chore([&] { keeper_->inspect(); }).failure);
  EXPECT_EQ(must(keeper_->read_archive(Index())).entry->batch, batch_at(1));
}

TEST_F(BadDisk, APartThatCannotBeReadIsLostOnlyIfThatLastsWhileWritesWork) {
  compact(20);
  const auto tries_until_lost = [&] {
    reads_fail = true;
    EXPECT_EQ(keeper_->read_archive(Index()).error().status, PSET_PENDING);
    int tries = 0;
    for (; tries < 100 && keeper_->holes().count() == 0; ++tries) EXPECT_FALSE(append().lost);
    reads_fail = false;
    return tries;
  };
  syncs_fail = true;
  EXPECT_EQ(tries_until_lost(), 100);
  syncs_fail = false;
  EXPECT_FALSE(append().failure);
  EXPECT_EQ(found(), 22);
  EXPECT_EQ(tries_until_lost(), 21);
  EXPECT_TRUE(append().failure);
}

class BadSector : public BadDisk {
 protected:
  // It is under the archive's first block. A peer's copy of that has come, and is not yet written.
  BadSector() {
    compact(20);
    reads_fail = true;
    EXPECT_EQ(keeper_->read_archive(Index()).error().status, PSET_PENDING);
    for (int tries = 0; tries < 100 && !keeper_->holes().wanted(); ++tries) append();
    Stretch patch = keeper_->holes().wanted().value_or(Stretch());
    for (uint64_t index = 1; index <= patch.through.value; ++index) {
      patch.entries.push_back({Index(index), write_of(index, {batch_at(index)}).entries[0]});
    }
    keeper_->holes().supply(patch);
  }
};

TEST_F(BadSector, ARemovedArchiveIsPutBackAfterItsPatch) {
  EXPECT_FALSE(append().failure);
  fs::remove(dir_ / "archive");
  ASSERT_FALSE(append().failure);
  EXPECT_EQ(found(), 23);
}

TEST_F(BadSector, ARemovedArchiveIsPutBackBeforeItsPatch) {
  fs::remove(dir_ / "archive");
  ASSERT_FALSE(append().failure);
  EXPECT_EQ(found(), 22);
}

// The daemon knows the file by its last bytes, and the next one by its blocks' headers.
TEST_F(BadDisk, WhatCanBeReadOfDamagedBlocksIsPutBack) {
  compact(5);
  const auto log = must(StoredLog::open_read_only(dir_));
  for (const auto& block : log->archive().value().blocks()) keeper_->holes().add(block);
  bad_from = 4096;
  reads_fail = true;
  fs::remove(dir_ / "archive");
  for (int chores = 0; chores < 3; ++chores) EXPECT_FALSE(append().lost);
  EXPECT_TRUE(fs::exists(dir_ / "archive"));
  EXPECT_EQ(must(StoredLog::open_read_only(dir_))->state().last, Index(21));
}

TEST_F(BadDisk, AnArchiveWhoseLastBytesCannotBeReadIsGivenUp) {
  for (const bool starting : {false, true}) {
    compact(keeper_->state().last.value);
    bad_from = static_cast<off_t>(fs::file_size(dir_ / "archive")) - 100;
    reads_fail = true;
    if (starting) start();
    int tries = 1;
    while (tries < 100 && !append().lost) ++tries;
    EXPECT_EQ(tries, 20);
    reads_fail = false;
    for (int more = 0; more < 20; ++more) EXPECT_FALSE(append().failure);
  }
}

class DeadMount : public BadDisk {
 protected:
  DeadMount() { compact(5); }

  // Every read and write fails on the descriptors that the log and the archive have now.
  void kill_descriptors() const {
    for (const fs::directory_entry& link : fs::directory_iterator("/proc/self/fd")) {
      const fs::path file = fs::read_symlink(link);
      if (file != dir_ / "log" && file != dir_ / "archive") continue;
      const Descriptor dead(::open(file.c_str(), O_PATH));
      ::dup2(dead.get(), std::stoi(link.path().filename()));
    }
  }
};

TEST_F(DeadMount, TheSameLogIsOpenedAgainWithoutTheWriteThatFailed) {
  may_sync = [&](int) {
    if (found() == 22) kill_descriptors();
    return true;
  };
  const LogKeeper::Settlement settled = append();
  may_sync = [](int) { return true; };
  EXPECT_TRUE(settled.failure && !settled.lost);
  EXPECT_EQ(found(), 21);
  EXPECT_FALSE(compact(10).failure);
  EXPECT_EQ(found(), 22);
  EXPECT_FALSE(fs::exists(dir_ / "log.damaged.1"));
}

TEST_F(DeadMount, AnOlderLogInItsPlaceIsFilledAnew) {
  const std::string older = scratch_.read("node/log");
  append();
  kill_descriptors();
  scratch_.write("node/log", older);
  EXPECT_TRUE(append().failure);  // in its write, before any look at the path
  int tries = 1;
  while (tries < 100 && !append().lost) ++tries;
  EXPECT_EQ(tries, 20);
  EXPECT_FALSE(append().failure);
  EXPECT_EQ(found(), 1);
  EXPECT_EQ(scratch_.read("node/log.damaged.1"), older);
}

TEST_F(BadDisk, DamageThatASecondReadingDoesNotShowCostsNoLog) {
  keeper_->spoil("its checksum is wrong");
  EXPECT_FALSE(append().lost);
  EXPECT_FALSE(append().failure);
  EXPECT_EQ(found(), 21);
}

TEST_F(BadDisk, AScrubFindsAnyWrongByteInTheLog) {
  for (int more = 0; more < 40; ++more) append();  // for more than one scrub
  const std::string whole = scratch_.read("node/log");
  const auto scrub_finds_damage = [&] {
    for (int round = 0; round < 3; ++round) {
      chore([&] { keeper_->scrub(); });
      if (chore([&] { keeper_->inspect(); }).lost) return true;
    }
    return false;
  };
  EXPECT_FALSE(scrub_finds_damage());
  for (const size_t at : {20, 40, 100, 128 << 10, 150'000}) {
    scratch_.write("node/log", whole);
    start();
    scratch_.write("node/log", std::string(whole).replace(at, 2, "??"));
    EXPECT_TRUE(scrub_finds_damage()) << at;
  }
}

TEST_F(BadDisk, TheLogSaysWhoseItIsAfterCompactionAndRepair) {
  const auto owner = [&] { return must(StoredLog::open_read_only(dir_))->job(); };
  EXPECT_EQ(owner(), job_);
  compact(10);
  append();
  EXPECT_EQ(owner(), job_);
  scratch_.write("node/log", scratch_.read("node/log").replace(60, 2, "??"));
  EXPECT_THAT(start().note, HasSubstr("damaged"));
  EXPECT_EQ(owner(), job_);
  EXPECT_ERROR(DurableLog::open({.dir = dir_, .owner = kOwner, .job = JobIdentity{"ebb", 1}}),
               "is of job \"tide\"");
}

std::string history_of(StoredLog& log) {
  const Recovered& state = log.state();
  std::string all = fmt::format("{} {} {} {} {}", state.term.value, state.readable,
                                state.commit.value, state.last.value, state.base.value);
  for (auto next = log.recall(Index()); next; next = log.recall(next->index)) all += encode(*next);
  return all;
}

// A kill leaves the files as they are, and each step ends in a sync or a rename.
TEST(Upgrading, AKillAtAnyStepLeavesAWholeLog) {
  const fs::path here = unit_folder() / "storage";
  const JobIdentity job{"tide", 1};
  const auto history_in = [&](const fs::path& dir) {
    const auto log = must(
        DurableLog::open({.dir = dir, .owner = read_log_header(dir).value().owner, .job = job}));
    StoredLog& stored = log->stored();
    EXPECT_EQ(stored.job(), job);
    return history_of(stored);
  };
  for (const char* file : {"released_log.bin", "../daemon/format_2_log.bin",
                           "../daemon/format_3_log.bin", "../daemon/format_4_log.bin"}) {
    const Scratch dir;
    fs::copy(here / file, dir.path() / "log");
    if (read_log_header(dir.path()).value().version == 4) {
      fs::copy(here / "../daemon/format_4_archive.bin", dir.path() / "archive");
    }
    const std::string released = history_of(*must(StoredLog::open_read_only(dir.path())));
    std::deque<Scratch> images;
    const auto kill = [&] { fs::copy(dir.path(), images.emplace_back().path()); };
    on_write = [&](auto...) { kill(); };
    on_rename = kill;
    may_sync = [&](int) {
      kill();
      return true;
    };
    EXPECT_EQ(history_in(dir.path()), released);
    on_write = nullptr;
    on_rename = nullptr;
    may_sync = [](int) { return true; };
    EXPECT_GE(images.size(), 5);
    for (const Scratch& image : images) EXPECT_EQ(history_in(image.path()), released) << file;
  }
}

}  // namespace
}  // namespace pset
