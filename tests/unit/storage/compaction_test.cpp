// Moving a log's base, against power cuts, failed syncs, damage and files that vanish.
#include <sys/stat.h>

#include <map>

#include "fixtures.hpp"
#include "storage/data_directory.hpp"
#include "storage/log_keeper.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// Three of these fill a block.
std::string batch_at(uint64_t index) { return std::to_string(index) + std::string(3000, '.'); }

// The archive keeps the odd entries.
Write archiving(uint64_t after, uint64_t through, uint64_t first) {
  Stretch stretch{Index(after), Index(through)};
  for (uint64_t index = after + 1; index <= through; ++index) {
    if (index % 2 == 0) continue;
    stretch.entries.push_back({Index(index), write_of(index, {batch_at(index)}).entries[0]});
  }
  Write write = write_of(first, {});
  write.archive = std::make_shared<Stretch>(stretch);
  return write;
}

Write compacting(uint64_t after, uint64_t through, uint64_t first) {
  Write write = archiving(after, through, first);
  write.entries = write_of(first, {batch_at(first)}).entries;
  write.snapshot = std::make_shared<SnapshotParts>(
      SnapshotParts{{Index(through), 1, 0, 2, "snap"}, {Index(through), 1, 1, 2, "shot"}});
  return write;
}

// Its base and end, once all that it should have between them has been read back.
std::string extent_of(StoredLog& log) {
  const Recovered& state = log.state();
  Index after;
  for (uint64_t index = 1; index <= state.last.value; ++index) {
    if (index % 2 == 0 && index <= state.base.value) continue;
    const IndexedEntry next = must(log.recall(after));
    EXPECT_EQ(next.entry->batch, batch_at(index));
    after = next.index;
  }
  EXPECT_EQ(log.read_snapshot(1).value_or(SnapshotPart()).index, state.base);
  return fmt::format("{}-{}{}", state.base.value, state.last.value,
                     state.readable ? "" : " unreadable");
}

// Knows what has been synced in a directory, and so all that a power cut could leave of it.
class PowerCuts {
 public:
  explicit PowerCuts(fs::path dir) : dir_(std::move(dir)), names_(names_now()) {
    for (const auto& [name, inode] : names_) synced_[inode] = bytes_of(dir_ / name);
  }

  void note_sync(int file) {
    struct stat facts {};
    PSET_ASSERT(::fstat(file, &facts) == 0);
    if (S_ISDIR(facts.st_mode)) {
      names_ = names_now();
    } else {
      synced_[facts.st_ino] = bytes_of(fmt::format("/proc/self/fd/{}", file));
    }
  }

  // Each name is as synced or as it is now. So is each file, unless it is half written.
  [[nodiscard]] std::set<std::string> extents() const {
    std::set<std::string> found;
    for (int choice = 0; choice < 36; ++choice) {
      const Scratch image;
      leave(image, "log", choice % 6);
      leave(image, "archive", choice / 6);
      found.insert(extent_of(must(DurableLog::open({image.path(), kOwner}))->stored()));
    }
    return found;
  }

 private:
  static std::string bytes_of(const fs::path& path) {
    std::ostringstream bytes;
    bytes << std::ifstream(path, std::ios::binary).rdbuf();
    return bytes.str();
  }

  [[nodiscard]] std::map<std::string, ino_t> names_now() const {
    std::map<std::string, ino_t> names;
    for (const auto& file : fs::directory_iterator(dir_)) {
      names[file.path().filename()] = id_of(file).value().second;
    }
    return names;
  }

  void leave(const Scratch& image, const std::string& name, int choice) const {
    std::map<std::string, ino_t> now = names_now();
    const std::map<std::string, ino_t>& names = choice % 2 == 0 ? names_ : now;
    if (!names.contains(name)) return;
    const ino_t inode = names.at(name);
    const std::string synced = synced_.contains(inode) ? synced_.at(inode) : "";
    const std::string written = now[name] == inode ? bytes_of(dir_ / name) : synced;
    const std::string torn = written.substr(0, (synced.size() + written.size()) / 2);
    image.write(name, std::array{synced, written, torn}.at(choice / 2));
  }

  fs::path dir_;
  std::map<std::string, ino_t> names_;
  std::map<ino_t, std::string> synced_;
};

class Compacting : public testing::Test {
 protected:
  // Entries 1 to 20.
  Compacting() {
    start();
    for (uint64_t index = 1; index <= 20; ++index) append(index);
  }
  ~Compacting() override {
    may_sync = [](int) { return true; };
  }

  LogKeeper::Settlement start() {
    keeper_ = must(LogKeeper::open({dir_, kOwner, ++salt_}, [this] { return lock_.renew(); }));
    keeper_->stop_waiting();
    keeper_->begin();
    return keeper_->settle();
  }

  LogKeeper::Settlement write(const Write& write) {
    keeper_->prepare();
    keeper_->write(write);
    return keeper_->settle();
  }
  LogKeeper::Settlement append(uint64_t index) { return write(write_of(index, {batch_at(index)})); }

  [[nodiscard]] std::string found() const {
    return extent_of(*must(StoredLog::open_read_only(dir_)));
  }

  // What power cuts could leave at any moment of the write. After it they leave `outcome`.
  std::set<std::string> cut_power_during(const Write& during, const std::string& outcome) {
    PowerCuts cuts(dir_);
    std::set<std::string> left;
    bool trying = false;
    may_sync = [&](int file) {
      if (std::exchange(trying, true)) return true;
      left.merge(cuts.extents());
      cuts.note_sync(file);
      trying = false;
      return true;
    };
    EXPECT_FALSE(write(during).failure);
    may_sync = [](int) { return true; };
    EXPECT_EQ(cuts.extents(), std::set{outcome});
    return left;
  }

  // As a peer would give them, which has kept every `step`th entry.
  void supply_patches(uint64_t step = 2) {
    while (std::optional<Stretch> patch = keeper_->holes().wanted()) {
      for (Index index = patch->after.next(); index <= patch->through; index = index.next()) {
        if ((index.value - 1) % step != 0) continue;
        patch->entries.push_back({index, write_of(1, {batch_at(index.value)}).entries[0]});
      }
      keeper_->holes().supply(*patch);
    }
  }

  void flip_bit(const std::string& name, size_t at) {
    std::string bytes = scratch_.read("node/" + name);
    bytes.at(at) ^= 1;
    scratch_.write("node/" + name, bytes);
  }

  Scratch scratch_;
  fs::path dir_ = scratch_.path() / "node";
  DirectoryLock lock_{dir_};
  std::unique_ptr<LogKeeper> keeper_;
  uint64_t salt_ = 0;
};

TEST_F(Compacting, APowerCutAtAnyStepLeavesTheOldLogOrTheNew) {
  using Extents = std::set<std::string>;
  EXPECT_EQ(cut_power_during(compacting(0, 10, 21), "10-21"), Extents({"0-20", "10-21"}));
  EXPECT_EQ(cut_power_during(compacting(10, 18, 22), "18-22"), Extents({"10-21", "18-22"}));
  // A peer's snapshot, beyond the log's end, whose archive comes in two writes.
  EXPECT_EQ(cut_power_during(archiving(18, 30, 23), "18-22"), Extents({"18-22"}));
  EXPECT_EQ(cut_power_during(compacting(30, 40, 41), "40-41"), Extents({"18-22", "40-41"}));
}

TEST_F(Compacting, AFailureAtAnySyncIsUndone) {
  uint64_t base = 0;
  uint64_t last = 20;
  for (int working = 0;; ++working) {
    may_sync = [left = working](int) mutable { return left-- != 0; };
    const LogKeeper::Settlement settled = write(compacting(base, base + 2, last + 1));
    may_sync = [](int) { return true; };
    if (!settled.failure) {
      EXPECT_GE(working, 4);
      break;
    }
    EXPECT_FALSE(settled.lost);
    EXPECT_FALSE(append(++last).failure);
    EXPECT_EQ(found(), fmt::format("{}-{}", base, last));
    EXPECT_FALSE(write(compacting(base, base + 2, ++last)).failure);
    EXPECT_EQ(found(), fmt::format("{}-{}", base += 2, last));
  }
}

TEST_F(Compacting, ItCutsEntriesLikeAnyWrite) {
  write(compacting(0, 10, 15));
  EXPECT_EQ(found(), "10-15");
  append(11);
  EXPECT_EQ(found(), "10-11");
}

TEST_F(Compacting, AnArchiveThatWasNeverUsedIsBegunAgain) {
  write(archiving(0, 40, 21));
  start();
  write(compacting(0, 4, 21));
  EXPECT_EQ(found(), "4-21");
  EXPECT_LT(fs::file_size(dir_ / "archive"), 3 * batch_at(1).size());
  EXPECT_FALSE(fs::exists(dir_ / "archive.damaged.1"));
}

TEST_F(Compacting, ADamagedSnapshotIsADamagedDisk) {
  write(compacting(0, 20, 21));
  const std::string archive = scratch_.read("node/archive");
  flip_bit("log", scratch_.read("node/log").find("shot"));
  EXPECT_THAT(start().note, HasSubstr("log.damaged.1"));
  EXPECT_EQ(found(), "0-0 unreadable");
  EXPECT_EQ(scratch_.read("node/archive.damaged.1"), archive);
}

TEST_F(Compacting, ASnapshotAloneIsNotReadable) {
  write(compacting(0, 20, 21));
  flip_bit("log", scratch_.read("node/log").rfind(batch_at(21)));
  start();
  EXPECT_EQ(found(), "20-20 unreadable");
}

TEST_F(Compacting, ACopyThatEndsInItsFirstTwoRecordsIsDamaged) {
  write(compacting(0, 20, 21));
  const std::string whole = scratch_.read("node/log");
  for (const size_t size : {whole.rfind(batch_at(21)), whole.find("shot"), size_t{0}}) {
    fs::resize_file(dir_ / "log", size);
    EXPECT_NE(must(StoredLog::open_read_only(dir_))->damage(), "") << size;
  }
  const std::string archive = scratch_.read("node/archive");
  start();
  EXPECT_EQ(found(), "0-0 unreadable");
  EXPECT_EQ(scratch_.read("node/archive.damaged.1"), archive);
}

TEST_F(Compacting, AMissingShortOrForeignArchiveIsADamagedDisk) {
  const std::vector<std::function<void()>> mishaps{
      [&] { fs::remove(dir_ / "archive"); },
      [&] { fs::resize_file(dir_ / "archive", fs::file_size(dir_ / "archive") - 1); },
      [&] { fs::rename(dir_ / "archive.damaged.1", dir_ / "archive"); }};
  for (const auto& mishap : mishaps) {
    write(compacting(0, 20, 21));
    mishap();
    EXPECT_THAT(start().note, HasSubstr("its archive is missing, cut short or damaged"));
    EXPECT_EQ(found(), "0-0 unreadable");
    fs::remove(dir_ / "log");
    start();
  }
}

TEST_F(Compacting, AnotherDaemonsLogWithoutItsArchiveBecomesThisOnes) {
  write(compacting(0, 20, 21));
  fs::remove(dir_ / "archive");
  must(must(DurableLog::open({dir_, kOwner.next()}))->append(write_of(1, {batch_at(1)})));
  EXPECT_EQ(must(DurableLog::open({dir_, kOwner.next()}))->stored().state().last, Index(1));
}

TEST_F(Compacting, DamageInsideTheArchiveIsFoundWhenItIsRead) {
  write(compacting(0, 20, 21));
  start();
  flip_bit("archive", 100);
  EXPECT_EQ(keeper_->read_archive(Index()).error().status, PSET_PENDING);
  EXPECT_TRUE(append(22).failure);
  EXPECT_EQ(must(keeper_->read_archive(Index(10))).index, Index(11));
  supply_patches();
  EXPECT_FALSE(append(22).failure);
  EXPECT_EQ(found(), "20-22");
}

TEST_F(Compacting, AMendThatStopsAtAnySyncLeavesTheHoleOrThePatch) {
  write(compacting(0, 20, 21));
  const size_t size = fs::file_size(dir_ / "archive");
  flip_bit("archive", 100);
  for (int working = 0;; ++working) {
    start();
    if (keeper_->holes().count() == 0) break;
    supply_patches();
    may_sync = [left = working](int) mutable { return left-- > 0; };
    EXPECT_FALSE(append(22).lost);
    may_sync = [](int) { return true; };
    ASSERT_LT(working, 10);
  }
  EXPECT_THAT(found(), testing::AnyOf("20-21", "20-22"));
  EXPECT_LT(fs::file_size(dir_ / "archive"), size + 4 * batch_at(1).size());
}

TEST_F(Compacting, APatchCanHaveOtherEntriesAndBePatchedItself) {
  write(compacting(0, 20, 21));
  for (const uint64_t step : {1, 1000}) {
    flip_bit("archive", fs::file_size(dir_ / "archive") - 1);
    EXPECT_TRUE(start().failure);
    supply_patches(step);
    EXPECT_FALSE(append(21).failure);
    EXPECT_FALSE(start().failure);
    const Result<IndexedEntry> next = keeper_->read_archive(Index(17));
    EXPECT_EQ(next ? next->index : Index(), Index(step == 1 ? 18 : 0));
  }
  EXPECT_FALSE(write(compacting(20, 30, 31)).failure);
  EXPECT_FALSE(start().failure);
  EXPECT_EQ(must(keeper_->read_archive(Index(17))).index, Index(21));
}

TEST_F(Compacting, OneMendedBlockBringsNoVoteBackWhileAnotherIsBad) {
  write(compacting(0, 200, 201));
  flip_bit("archive", 100);
  flip_bit("archive", fs::file_size(dir_ / "archive") / 2);
  EXPECT_FALSE(keeper_->read_archive(Index()));
  for (const bool is_whole : {false, true}) {
    supply_patches();
    EXPECT_EQ(!append(202).failure, is_whole);
  }
  EXPECT_EQ(found(), "200-202");
}

TEST_F(Compacting, AMendBetweenTwoStretchesMakesTheFetchBeginAgain) {
  write(compacting(0, 20, 21));
  ASSERT_FALSE(write(archiving(20, 30, 22)).failure);
  flip_bit("archive", 100);
  EXPECT_FALSE(keeper_->read_archive(Index()));
  supply_patches();
  const LogKeeper::Settlement settled = write(compacting(30, 40, 41));
  EXPECT_TRUE(settled.failure && !settled.lost);
  EXPECT_FALSE(write(archiving(20, 30, 22)).failure);
  EXPECT_FALSE(write(compacting(30, 40, 41)).failure);
  EXPECT_EQ(found(), "40-41");
}

TEST_F(Compacting, DamageToTheArchivesLastBytesCostsNoLog) {
  write(compacting(0, 20, 21));
  flip_bit("archive", fs::file_size(dir_ / "archive") - 1);
  EXPECT_FALSE(append(22).lost);
}

TEST_F(Compacting, AStartFindsDamageAnywhereInTheArchive) {
  write(compacting(0, 200, 201));
  flip_bit("archive", fs::file_size(dir_ / "archive") / 2);
  flip_bit("archive", 0);
  EXPECT_TRUE(start().failure);
  EXPECT_EQ(keeper_->holes().count(), 2);
  EXPECT_EQ(keeper_->state().last, Index(201));
}

TEST_F(Compacting, AScrubFindsDamageThatNobodyReads) {
  const auto scrub_and_append = [&](uint64_t index) {
    keeper_->prepare();
    keeper_->scrub();
    std::ignore = keeper_->settle();
    return append(index);
  };
  write(compacting(0, 20, 21));
  EXPECT_FALSE(scrub_and_append(22).failure);
  flip_bit("archive", 100);
  EXPECT_FALSE(append(23).failure);
  EXPECT_TRUE(scrub_and_append(24).failure);
  EXPECT_EQ(keeper_->holes().count(), 1);
}

TEST_F(Compacting, ADamagedEntryIsNotCopied) {
  flip_bit("log", scratch_.read("node/log").find(batch_at(15)));
  EXPECT_TRUE(write(compacting(0, 10, 21)).lost);
}

TEST_F(Compacting, AnArchiveThatVanishesIsPutBack) {
  write(compacting(0, 10, 21));
  fs::remove(dir_ / "archive");
  EXPECT_THAT(append(22).note, HasSubstr("put it back"));
  EXPECT_EQ(found(), "10-22");
  fs::remove_all(dir_);
  EXPECT_FALSE(write(compacting(10, 20, 23)).failure);
  EXPECT_EQ(found(), "20-23");
  fs::resize_file(dir_ / "archive", 10);
  EXPECT_TRUE(append(24).lost);
}

TEST_F(Compacting, FilesThatArePutBackSurviveAPowerCut) {
  write(compacting(0, 10, 21));
  for (const char* name : {"log", "archive"}) fs::remove(dir_ / name);
  cut_power_during(write_of(22, {batch_at(22)}), "10-22");
}

TEST_F(Compacting, TheArchiveOfADeletedLogIsKept) {
  write(compacting(0, 10, 21));
  const std::string archive = scratch_.read("node/archive");
  fs::remove(dir_ / "log");
  start();
  write(compacting(0, 4, 5));
  EXPECT_EQ(found(), "4-5");
  EXPECT_EQ(scratch_.read("node/archive.damaged.1"), archive);
}

}  // namespace
}  // namespace pset
