#include <rapidcheck.h>
#include <sys/resource.h>

#include <csignal>

#include "base/address.hpp"
#include "storage/data_directory.hpp"
#include "storage/durable_log.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace {
int syncs = 0;
bool syncs_fail = false;
}  // namespace

// Takes the C library's place in this program.
extern "C" int fdatasync(int /*file*/) {
  ++syncs;
  errno = EIO;
  return syncs_fail ? -1 : 0;
}

namespace pset {
namespace {

using Batches = std::vector<std::string>;
using log_format::kFileHeaderBytes;

constexpr Address kOwner = make_address(0x7f000001, 7738);

Write write_of(uint64_t first, const Batches& batches) {
  Write write{.term = Term(7), .readable = true, .commit = Index(first - 1), .first = Index(first)};
  for (const std::string& batch : batches) {
    write.entries.push_back(std::make_shared<Entry>(Entry{.term = Term(7), .batch = batch}));
  }
  return write;
}

Batches contents(StoredLog& log) {
  Batches batches;
  for (Index index(1); index <= log.state().last; index = index.next()) {
    batches.push_back(must(log.read(index))->batch);
  }
  return batches;
}

class Log : public testing::Test {
 protected:
  ~Log() override { syncs_fail = false; }

  Result<std::unique_ptr<DurableLog>> open(std::optional<uint64_t> resume_at = {},
                                           Address owner = kOwner) {
    return DurableLog::open({dir_.path(), owner, ++salt_, resume_at});
  }

  // One record each; returns where each begins, and where the last ends.
  std::vector<size_t> fill(const Batches& batches) {
    const auto log = must(open());
    std::vector<size_t> bounds{log->synced_bytes()};
    for (const std::string& batch : batches) {
      must(log->append(write_of(bounds.size(), {batch})));
      bounds.push_back(log->synced_bytes());
    }
    return bounds;
  }

  void expect_log(const Batches& batches, bool readable) {
    const auto log = must(open());
    EXPECT_EQ(contents(log->stored()), batches);
    EXPECT_EQ(log->stored().state().readable, readable);
    EXPECT_LE(log->stored().state().commit, log->stored().state().last);
  }

  // The verdict must outlast a second restart, and the damaged bytes must be kept.
  void expect_damage(const std::string& bytes, const Batches& intact) {
    dir_.write("log", bytes);
    EXPECT_NE(must(StoredLog::open_read_only(dir_.path()))->damage(), "");
    EXPECT_THAT(must(open())->repair_note(), testing::HasSubstr("log.damaged.1"));
    expect_log(intact, false);
    EXPECT_EQ(dir_.read("log.damaged.1"), bytes);
    std::filesystem::remove(dir_.path() / "log.damaged.1");
  }

  Scratch dir_;
  uint64_t salt_ = 0;
};

TEST_F(Log, AFreshOrEmptiedDiskIsUnreadable) {
  expect_log({}, false);
  fill({"a"});
  dir_.write("log", "");
  expect_log({}, false);
}

TEST_F(Log, TheLastRecordsStateComesBack) {
  fill({"a", "b"});
  must(must(open())->append({.term = Term(9), .readable = true, .commit = Index(2)}));
  const Recovered state = must(open())->stored().state();
  EXPECT_EQ(std::tie(state.term, state.readable, state.commit, state.last),
            std::tuple(Term(9), true, Index(2), Index(2)));
}

TEST_F(Log, ARecordCostsOneSync) {
  const auto log = must(open());
  syncs = 0;
  must(log->append(write_of(1, {"a", "b", "c"})));
  EXPECT_EQ(syncs, 1);
}

TEST_F(Log, MatchesAListUnderCutsAndRestarts) {
  EXPECT_TRUE(rc::check([&](const std::vector<std::pair<uint8_t, Batches>>& steps) {
    dir_.write("log", "");
    auto log = must(open());
    Batches model;
    for (const auto& [draw, batches] : steps) {
      model.resize(model.size() - draw % (model.size() + 1) / 2);
      must(log->append(write_of(model.size() + 1, batches)));
      model.insert(model.end(), batches.begin(), batches.end());
      if (draw % 5 == 0) log = must(open());
    }
    RC_ASSERT(contents(log->stored()) == model);
  }));
}

TEST_F(Log, HoldsManyEntriesAndLargeOnes) {
  Batches batches;
  for (int number = 0; number < 100'000; ++number) batches.push_back(std::to_string(number));
  batches[500] = std::string(5 << 20, 'x');
  fill(batches);
  const auto log = must(open());
  EXPECT_TRUE(contents(log->stored()) == batches);
  EXPECT_EQ(must(log->stored().read(Index(31'338)))->batch, "31337");
  EXPECT_ERROR(log->stored().read(Index(100'001)), "no entry 100001");
}

TEST_F(Log, ATailTornAtAnyByteIsCut) {
  const auto bounds = fill({"a", "b"});
  const std::string whole = dir_.read("log");
  for (size_t size = bounds[1]; size < bounds[2]; ++size) {
    for (const size_t zeros : {size_t{0}, bounds[2] - size}) {
      dir_.write("log", whole.substr(0, size) + std::string(zeros, '\0'));
      expect_log({"a"}, true);
      EXPECT_EQ(dir_.read("log"), whole.substr(0, bounds[1]));
    }
  }
}

TEST_F(Log, GarbageOrACopiedRecordAfterTheEndIsCut) {
  const auto bounds = fill({"a", "b"});
  const std::string whole = dir_.read("log");
  for (const std::string& tail : {std::string(999, '\xff'), whole.substr(bounds[0])}) {
    dir_.write("log", whole + tail);
    expect_log({"a", "b"}, true);
  }
}

TEST_F(Log, AFlippedBitInAnyEarlierRecordIsDamage) {
  const auto bounds = fill({"a", "b", "c"});
  const std::string whole = dir_.read("log");
  for (size_t at = bounds[0]; at < bounds[2]; ++at) {
    std::string bytes = whole;
    bytes[at] ^= 0x40;
    expect_damage(bytes, at < bounds[1] ? Batches{} : Batches{"a"});
  }
}

TEST_F(Log, AZeroedStretchIsDamage) {
  const auto bounds = fill({"a", "b", "c", "d"});
  const size_t length = bounds[3] - bounds[1];
  expect_damage(dir_.read("log").replace(bounds[1], length, length, '\0'), {"a"});
}

TEST_F(Log, ABadHeaderOrAForeignFileIsDamage) {
  fill({"a"});
  const std::string whole = dir_.read("log");
  expect_damage(std::string(whole).replace(20, 1, "?"), {});
  expect_damage(whole.substr(0, kFileHeaderBytes - 1), {});
  expect_damage("Tuesday: the model ran well\n", {});
}

TEST_F(Log, EarlierDamagedFilesAreKept) {
  for (const char* text : {"first", "second"}) {
    dir_.write("log", text);
    must(open());
  }
  EXPECT_EQ(dir_.read("log.damaged.1") + dir_.read("log.damaged.2"), "firstsecond");
}

TEST_F(Log, ARepairThatFailsLeavesTheDamageToBeFoundAgain) {
  const auto bounds = fill({"a", "b", "c"});
  const std::string bytes = dir_.read("log").replace(bounds[1], 1, "?");
  dir_.write("log", bytes);
  syncs_fail = true;
  EXPECT_ERROR(open(), "cannot sync");
  syncs_fail = false;
  expect_damage(bytes, {"a"});
}

TEST_F(Log, DamageAfterOpeningFailsTheRead) {
  fill({"precious", std::string(1 << 20, 'x')});  // so that the first is no longer buffered
  const auto log = must(open());
  std::string bytes = dir_.read("log");
  bytes[bytes.find("precious")] = 'P';
  dir_.write("log", bytes);
  EXPECT_ERROR(log->stored().read(Index(1)), "checksum");
}

TEST_F(Log, ANewerFormatIsRefusedAndLeftAlone) {
  fill({"a"});
  const std::string bytes = dir_.read("log").replace(8, 1, "\x02");
  dir_.write("log", bytes);
  EXPECT_ERROR(open(), "format version 2");
  EXPECT_EQ(dir_.read("log"), bytes);
}

TEST_F(Log, BelongsToOneAddressOnceItHasARecord) {
  must(open({}, kOwner.next()));
  fill({"a"});
  EXPECT_ERROR(open({}, kOwner.next()), "belongs to the daemon at 127.0.0.1:7738");
}

TEST_F(Log, AFailedSyncLeavesNothingAndResumesOnlyWhenSyncsWork) {
  fill({"a"});
  const auto log = must(open());
  syncs_fail = true;
  EXPECT_ERROR(log->append(write_of(2, {"lost"})), "cannot sync");
  EXPECT_EQ(dir_.read("log").size(), log->synced_bytes());
  EXPECT_ERROR(open(log->synced_bytes()), "cannot sync");
  syncs_fail = false;
  must(must(open(log->synced_bytes()))->append(write_of(2, {"b"})));
  expect_log({"a", "b"}, true);
}

TEST_F(Log, AFullDiskLeavesNoHoleAndResumesOnlyWhenWritesWork) {
  fill({"a"});
  const auto log = must(open());
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{log->synced_bytes() + 10, usual.rlim_max};
  setrlimit(RLIMIT_FSIZE, &tight);
  const Result<> appended = log->append(write_of(2, {"lost"}));
  const auto resumed = open(log->synced_bytes());
  setrlimit(RLIMIT_FSIZE, &usual);

  EXPECT_ERROR(appended, "cannot write");
  EXPECT_ERROR(resumed, "cannot write");
  must(must(open(log->synced_bytes()))->append(write_of(2, {"b"})));
  expect_log({"a", "b"}, true);
}

TEST_F(Log, ResumingDropsWholeRecordsPastTheLastSync) {
  const auto bounds = fill({"a", "unsynced"});
  EXPECT_EQ(contents(must(open(bounds[1]))->stored()), Batches{"a"});
}

TEST_F(Log, ReadingNeedsNoLockAndChangesNothing) {
  EXPECT_EQ(StoredLog::open_read_only(dir_.path()).error().status, PSET_NOT_FOUND);
  const Descriptor lock = must(lock_directory(dir_.path()));
  fill({"a"});
  const std::string torn = dir_.read("log") + "half";
  dir_.write("log", torn);
  EXPECT_EQ(contents(*must(StoredLog::open_read_only(dir_.path()))), Batches{"a"});
  EXPECT_EQ(dir_.read("log"), torn);
}

TEST(DataDirectory, IsMadePrivateAndHasOneHolder) {
  const Scratch scratch;
  const auto dir = scratch.path() / "a" / "b";
  Descriptor lock = must(lock_directory(dir));
  EXPECT_EQ(std::filesystem::status(dir).permissions(), std::filesystem::perms::owner_all);
  EXPECT_ERROR(lock_directory(dir), "another daemon");
  lock = Descriptor();
  must(lock_directory(dir));
}

TEST(OffsetTable, CrossesFourGibibytes) {
  OffsetTable table;
  const std::vector<uint64_t> offsets{40, 1ULL << 32, (1ULL << 32) + 9, 5ULL << 32};
  for (const uint64_t offset : offsets) table.push_back(offset);
  for (size_t at = 0; at < offsets.size(); ++at) EXPECT_EQ(table.at(at), offsets[at]);
  table.truncate(1);
  table.push_back((6ULL << 32) + 1);
  EXPECT_EQ(table.at(0), 40);
  EXPECT_EQ(table.at(1), (6ULL << 32) + 1);
}

}  // namespace
}  // namespace pset
