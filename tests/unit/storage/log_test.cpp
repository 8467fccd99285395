#include <rapidcheck.h>
#include <sys/resource.h>

#include <csignal>

#include "fixtures.hpp"
#include "storage/data_directory.hpp"
#include "support/unit_folder.hpp"

// Takes the C library's place in this program.
extern "C" int fdatasync(int file) {
  ++pset::syncs;
  const bool works = !pset::syncs_fail && pset::may_sync(file);
  errno = EIO;
  return works ? 0 : -1;
}

// The same for directories.
bool directory_syncs_fail = false;
extern "C" int fsync(int file) {
  const bool works = !directory_syncs_fail && pset::may_sync(file);
  errno = EIO;
  return works ? 0 : -1;
}

namespace pset {
namespace {

using log_format::kFileHeaderBytes;

// What must hold with room and without.
class AnyLog : public Log, public testing::WithParamInterface<bool> {
 protected:
  AnyLog() { makes_room_ = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(Room, AnyLog, testing::Bool());

// A starting daemon must not wait for a sync before it has opened its port.
TEST(NewDirectory, IsSyncedAtItsFirstRenewalAndNotBefore) {
  const Scratch scratch;
  directory_syncs_fail = true;
  Result<DirectoryLock> lock = lock_directory(scratch.path() / "new/node");
  const bool renewed = lock && (lock->renew() || lock->renew());
  directory_syncs_fail = false;
  EXPECT_FALSE(renewed);
  EXPECT_TRUE(lock && lock->renew());
}

TEST_P(AnyLog, AFreshOrEmptiedDiskIsUnreadable) {
  expect_log({}, false);
  fill({"a"});
  dir_.write("log", "");
  expect_log({}, false);
}

TEST_P(AnyLog, TheLastRecordsStateComesBack) {
  fill({"a", "b"});
  must(must(open())->append({.term = Term(9), .readable = true, .commit = Index(2)}));
  const Recovered state = must(open())->stored().state();
  EXPECT_EQ(std::tie(state.term, state.readable, state.commit, state.last),
            std::tuple(Term(9), true, Index(2), Index(2)));
}

// The file is from a job of three nodes, run by psetd at commit 1eec5c7. It must never be remade.
TEST_P(AnyLog, AReleasedDaemonsLogOpensWholeAndGoesOn) {
  std::filesystem::copy(unit_folder() / "storage" / "released_log.bin", dir_.path() / "log");
  const std::string released = dir_.read("log");
  const Address owner = make_address(0x7fd58002, 15966);
  syncs_fail = true;
  EXPECT_ERROR(open(owner), "cannot sync");
  syncs_fail = false;
  EXPECT_EQ(dir_.read("log"), released);

  const auto log = must(open(owner));
  const Recovered state = log->stored().state();
  EXPECT_EQ(std::tie(state.term, state.readable, state.commit, state.last),
            std::tuple(Term(0x20002), true, Index(18), Index(18)));
  Batches batches = contents(log->stored());
  EXPECT_THAT(batches.back(), testing::HasSubstr("finished"));

  must(log->append(write_of(19, {batches.emplace_back("later")})));
  EXPECT_EQ(contents(must(open(owner))->stored()), batches);
  const std::string upgraded = dir_.read("log");
  EXPECT_EQ(upgraded[8], log_format::kVersion);
  const size_t header = log_format::kFileHeaderBytes;
  EXPECT_TRUE(upgraded.substr(header).starts_with(released.substr(header)));
}

TEST_F(Log, DoesNotOpenUntilItsNameIsSynced) {
  directory_syncs_fail = true;
  EXPECT_ERROR(open(), "cannot sync");
  EXPECT_ERROR(open(), "cannot sync");
  directory_syncs_fail = false;
  expect_log({}, false);
}

TEST_F(Log, ARecordCostsOneSync) {
  const auto log = must(open());
  syncs = 0;
  must(log->append(write_of(1, {"a", "b", "c"})));
  EXPECT_EQ(syncs, 1);
}

TEST_P(AnyLog, MatchesAListUnderCutsAndRestarts) {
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

TEST_P(AnyLog, HoldsManyEntriesAndLargeOnes) {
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
      expect_cut_at(whole, bounds[1]);
    }
  }
}

TEST_F(Log, ACutOfATornWriteIsKnownAfterASecondCrash) {
  const auto bounds = fill({"a", "b"});
  dir_.write("log", dir_.read("log").substr(0, bounds[2] - 1));
  for (int start = 0; start < 3; ++start) EXPECT_TRUE(must(open())->stored().state().torn);
}

std::vector<Enlistment> two_yeses() {
  return {{JobId(7), Incarnation(8)}, {JobId(5), Incarnation(6)}};
}

TEST_F(Log, AYesToACensusOutlastsATornWriteButNotDamage) {
  must(must(open())->append({.first = Index(1), .enlisted = two_yeses()}));
  const auto bounds = fill({"a", "b"});
  std::string whole = dir_.read("log");
  dir_.write("log", whole.substr(0, bounds[1] - 1));
  for (int start = 0; start < 2; ++start) {
    const Recovered state = must(open())->stored().state();
    EXPECT_TRUE(state.torn && state.enlisted == two_yeses());
  }
  whole[bounds[1] - 1] ^= 0x40;
  dir_.write("log", whole);
  for (int start = 0; start < 2; ++start)
    EXPECT_TRUE(must(open())->stored().state().enlisted.empty());
}

TEST_F(Log, AYesToACensusKeepsNoOtherDaemonOut) {
  must(must(open())->append({.first = Index(1), .enlisted = two_yeses()}));
  EXPECT_FALSE(must(open(make_address(0x7f000002, 7738)))->stored().has_records());
}

TEST_F(Log, GarbageOrACopiedRecordAfterTheEndIsCut) {
  const auto bounds = fill({"a", "b"});
  const std::string whole = dir_.read("log");
  for (const std::string& tail : {std::string(999, '\xff'), whole.substr(bounds[0])}) {
    dir_.write("log", whole + tail);
    expect_log({"a", "b"}, true);
  }
}

TEST_P(AnyLog, AFlippedBitInAnyEarlierRecordIsDamage) {
  const auto bounds = fill({"a", "b", "c"});
  const std::string whole = dir_.read("log");
  for (size_t at = bounds[0]; at < bounds[2]; ++at) {
    std::string bytes = whole;
    bytes[at] ^= 0x40;
    expect_damage(bytes, at < bounds[1] ? Batches{} : Batches{"a"});
  }
}

TEST_P(AnyLog, AZeroedStretchIsDamage) {
  const auto bounds = fill({"a", "b", "c", "d"});
  const size_t length = bounds[3] - bounds[1];
  expect_damage(dir_.read("log").replace(bounds[1], length, length, '\0'), {"a"});
}

TEST_P(AnyLog, ABadHeaderOrAForeignFileIsDamage) {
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

TEST_P(AnyLog, ARepairThatFailsLeavesTheDamageToBeFoundAgain) {
  const auto bounds = fill({"a", "b", "c"});
  const std::string bytes = dir_.read("log").replace(bounds[1], 1, "?");
  dir_.write("log", bytes);
  syncs_fail = true;
  EXPECT_ERROR(open(), "cannot sync");
  syncs_fail = false;
  expect_damage(bytes, {"a"});
}

TEST_P(AnyLog, DamageAfterOpeningFailsTheRead) {
  fill({"precious", std::string(1 << 20, 'x')});  // so that the first is no longer buffered
  const auto log = must(open());
  std::string bytes = dir_.read("log");
  bytes[bytes.find("precious")] = 'P';
  dir_.write("log", bytes);
  EXPECT_ERROR(log->stored().read(Index(1)), "checksum");
}

TEST_P(AnyLog, AFlippedBitInTheHeaderIsMended) {
  fill({"a", "b"});
  const std::string whole = dir_.read("log");
  for (size_t bit = 0; bit < 8 * kFileHeaderBytes; ++bit) {
    std::string bytes = whole;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
    dir_.write("log", bytes);
    EXPECT_EQ(contents(*must(StoredLog::open_read_only(dir_.path()))), (Batches{"a", "b"}));
    EXPECT_THAT(must(open())->repair_note(), testing::HasSubstr("mended"));
    expect_log({"a", "b"}, true);
    ASSERT_EQ(dir_.read("log"), whole) << "bit " << bit;
  }
}

TEST_F(Log, GarbageInTheVersionIsNoNewerFormat) {
  fill({"a"});
  const std::string whole = dir_.read("log");
  dir_.write("log", std::string(whole).replace(8, 1, "\x77"));
  expect_log({"a"}, true);
  expect_damage(std::string(whole).replace(8, 8, "garbage!"), {});
}

TEST_F(Log, ANewerFormatIsRefusedAndLeftAlone) {
  fill({"a"});
  const std::string records = dir_.read("log").substr(kFileHeaderBytes);
  const std::string newer = log_format::make_file_header({kOwner, salt_, log_format::kVersion + 1});
  std::string flipped = newer;
  flipped[8] ^= 8;  // one bit, to a version that is not newer
  for (const std::string& header : {newer, flipped, newer.substr(0, 12) + "another layout"}) {
    dir_.write("log", header + records);
    EXPECT_ERROR(open(), "format version 10");
    EXPECT_EQ(dir_.read("log"), header + records);
  }
}

TEST_P(AnyLog, BelongsToOneAddressOnceItHasARecord) {
  must(open(kOwner.next()));
  fill({"a"});
  EXPECT_ERROR(open(kOwner.next()), "belongs to the daemon at 127.0.0.1:7738");
}

TEST_P(AnyLog, AFailedSyncLeavesNothingAndResumesOnlyWhenSyncsWork) {
  fill({"a"});
  const auto log = must(open());
  syncs_fail = true;
  EXPECT_ERROR(log->append(write_of(2, {"lost"})), "cannot sync");
  EXPECT_EQ(dir_.read("log").size(), log->synced_bytes());
  EXPECT_ERROR(log->append(write_of(2, {"lost again"})), "cannot sync");
  syncs_fail = false;
  must(log->append(write_of(2, {"b"})));
  expect_log({"a", "b"}, true);
}

TEST_P(AnyLog, AFullDiskLeavesNoHoleAndResumesOnlyWhenWritesWork) {
  fill({"a"});
  const auto log = must(open());
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{log->synced_bytes() + 10, usual.rlim_max};
  setrlimit(RLIMIT_FSIZE, &tight);
  const Result<> appended = log->append(write_of(2, {"lost"}));
  const Result<> resumed = log->append(write_of(2, {"lost again"}));
  setrlimit(RLIMIT_FSIZE, &usual);

  EXPECT_ERROR(appended, "cannot write");
  EXPECT_ERROR(resumed, "cannot write");
  must(log->append(write_of(2, {"b"})));
  expect_log({"a", "b"}, true);
}

TEST_P(AnyLog, AnAppendDropsOneThatWasNotFinished) {
  fill({"a"});
  const auto log = must(open());
  log->prepare(write_of(2, {std::string(999, 'x')}));
  must(log->sync());
  must(log->append(write_of(2, {"b"})));
  EXPECT_EQ(dir_.read("log").find("xxx"), std::string::npos);
  expect_log({"a", "b"}, true);
}

TEST_F(Log, ReadingNeedsNoLockAndChangesNothing) {
  EXPECT_EQ(StoredLog::open_read_only(dir_.path()).error().status, PSET_NOT_FOUND);
  const DirectoryLock lock = must(lock_directory(dir_.path()));
  fill({"a"});
  const std::string torn = dir_.read("log") + "half";
  dir_.write("log", torn);
  EXPECT_EQ(contents(*must(StoredLog::open_read_only(dir_.path()))), Batches{"a"});
  EXPECT_EQ(dir_.read("log"), torn);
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
